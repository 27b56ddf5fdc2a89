# References: sending a page's bytes once

## The problem

On traces of real engines, 0.1.0 sent 0.45 to 0.76 of what PostgreSQL and InnoDB wrote. Both write a
message to the log, and to pages a checkpoint later, far beyond zstd's window of 2 MiB. The goals were
0.45 of 0.1.0's bytes for PostgreSQL, 0.55 for InnoDB and 0.85 for Dovecot, in 256 MiB for a shard.

## The traces

`tests/traces` recorded each once. Seeds differ, so no two share a message.

| Use | Engine | Options |
|---|---|---|
| Tuning | `postgresql` | None (96 MiB); and `--checkpoint 32 --attachments 0 --messages 6000 --seed 9` ("PG text") |
| Tuning | `innodb`, `dovecot` | `--checkpoint 128`; `--messages 3000` |
| Report | `postgresql` | `--checkpoint 32 --seed 2`; `256 --messages 8000 --seed 3`; `1024 --messages 24000 --seed 4` |
| Report | `innodb` | `--checkpoint 32 --seed 5`; `256 --messages 8000 --seed 6`; `1024 --messages 32000 --seed 7`; `128 --expunges 0 --seed 12`; `32 --attachments 0 --messages 6000 --seed 10` |
| Report | `dovecot` | `--seed 8`; `--attachments 0 --messages 2000 --seed 11` |

Most reporting traces were also run once before the tuning; the choices below rest on the tuning ones.

## Designs

| Design | Why not, or why |
|---|---|
| A zstd window of 256 MiB for each database | An earlier offline study, on other traces, got 0.38, 0.55 and 0.80 of 0.1.0's bytes. But it takes 1.9 GiB on a host with seven databases, and as much for each at the standby. Not built. |
| An index at the source, which reads its own log to confirm a match | In a backlog that log was recycled long ago, while the standby still has the old one. It also reads the engine's cold disk. Not built. |
| Hashes of chunks with content-defined ends | Loses half a chunk at each end of a match, and PostgreSQL cuts a value every 2,000 bytes. It needs a separate record of what was overwritten. Not built. |
| **A hash for each cell, kept by its place in the volume** | Chosen. An overwrite replaces the hashes, so they always describe the standby's content. A rewritten or recycled log takes no more memory. The changed runs of a page need no mechanism of their own. The source reads nothing. |

Without the bytes, a match ends where a hash differs, so each end is one chance of a false match. At
250,000 ends a second, 32 bits would fail a batch every five hours, and 40 bits do so every seven weeks.
Hashes are seeded for each channel, so the resend does not fail again.

## What each step gains, and what the standby must read

Link bytes for each byte written; in brackets, reads for each MB and bytes read for each byte written.

| | PG | PG text | InnoDB | Dovecot |
|---|---|---|---|---|
| 0.1.0 | 0.604 | 0.287 | 0.740 | 0.160 |
| Base64 decoded, zeroes out, no trials of noise | 0.576 | 0.310 | 0.741 | 0.155 |
| And references into 32 MiB in memory | 0.544 | 0.213 | 0.680 | 0.144 |
| And into the volumes, found by anchors alone | 0.138 (14.5, 0.62) | 0.097 (28.5, 0.23) | 0.502 (6.7, 0.21) | 0.142 (3.3, 0.01) |
| And what a page keeps in place | 0.133 (12.7, 0.62) | 0.095 (27.9, 0.28) | 0.502 (7.4, 0.22) | 0.141 (5.2, 0.01) |
| The same with cells of 128 bytes, not 64 (chosen) | 0.147 (12.4, 0.62) | 0.103 (26.6, 0.27) | 0.504 (7.2, 0.21) | 0.141 (5.8, 0.01) |

At 400 MB/s, 12 reads for each MB are 4,800 a second across the standby, of 50 KB each. The least run worth
a read hardly matters: 256, 512 (chosen) and 1,024 bytes gave 0.132, 0.133 and 0.141 on PG, at 12.8,
12.7 and 11.9 reads. Within the window, 64, 128 and 256 (chosen) gave the same.

## When memory is short

Seven databases share a shard, so the tuning traces were run with a part of the memory. Bytes, against
the second row above:

| PG; InnoDB | All of it | A seventh | A fourteenth |
|---|---|---|---|
| Cells of 64, a random block goes | | | 0.616; 0.733 |
| The oldest of 3 | 0.231; 0.677 | | 0.628; 0.721 |
| The oldest of 16 | | | 0.623; 0.704 |
| The oldest of 8, and blocks that another volume has repeated age 8 times as fast | | 0.248; 0.677 | 0.556; 0.699 |
| The same with cells of 128 (chosen) | 0.257; 0.680 | 0.257; 0.680 | 0.327; 0.680 |

We expected the choice of victim to matter most, but reach does. The larger cell costs a tenth on
PostgreSQL where memory is ample, and holds the gain for twice as many databases. There is still a
limit: a shard's databases must not write much over 3.9 GiB between a log record and its page. PostgreSQL
with 1 GiB between checkpoints is near it, alone.

## The reporting traces

Each trace is one database on two ext4 volumes, with four clients that deliver, flag, move and expunge
mail. No body comes twice. The text is generated, and a fifth of the messages have a random attachment of
205 kB on average, unless the row says text only. InnoDB has 32 KiB pages, as Exchange does.

| Engine, and MiB of log between checkpoints | Link bytes for each byte written | Release 0.1.0 | Against it | Attachments alone | Standby reads for each MB | Highest rate, MB/s |
|---|---|---|---|---|---|---|
| PostgreSQL 15, 32 | 0.114 | 0.584 | 0.20 | 0.07 | 14 | 1,709 |
| PostgreSQL, 256 | 0.216 | 0.567 | 0.38 | 0.14 | 12 | 782 |
| PostgreSQL, 1,024 | 0.283 | 0.451 | 0.63 | 0.22 | 10 | 638 |
| InnoDB (MariaDB 10.11), 32 | 0.395 | 0.639 | 0.62 | 0.36 | 8 | 741 |
| InnoDB, 256 | 0.514 | 0.757 | 0.68 | 0.44 | 10 | 472 |
| InnoDB, 1,024 | 0.471 | 0.760 | 0.62 | 0.42 | 12 | 505 |
| InnoDB, 128, no expunges | 0.412 | 0.753 | 0.55 | 0.35 | 8 | 575 |
| InnoDB, 32, text only | 0.122 | 0.229 | 0.53 | | 11 | |
| Dovecot 2.3, mdbox | 0.140 | 0.160 | 0.88 | 0.12 | 6 | 1,974 |
| Dovecot, text only | 0.020 | 0.037 | 0.55 | | 6 | |
| The lab's synthetic load | 0.644 | 0.661 | 0.97 | | 0 | |

These come from `bench codec`, which runs both ends of the codec in one process and counts no TLS or TCP.
None of these traces was used for tuning. *Attachments alone* is their expected size, sent once: no method
can send less. *Highest rate* is a model: 60 such hosts, each held to its share of a 300 MB/s link, keep
their queues under 0.9 s. `bench replay` plays a trace through a lab and checks the promoted image. There the
link carried about 2% more than the codec alone, and 6% more in a backlog of 30 s. A node that is short of
processor time, or slow to read, sends more.

To record a trace and measure it, as root:

```sh
tools/install-packages test traces
(cd tests && /usr/bin/python3 -m traces postgresql /tmp/pg --checkpoint 256 --messages 8000)
tidemark-lab bench codec /tmp/pg
tidemark-lab bench replay /tmp/pg --rate 12MB/s --bandwidth 5MB/s
```

## What it costs

| | Source | Standby |
|---|---|---|
| Memory for a shard | 6% of the blocks remembered: at most 240 MiB | 32 MiB of the newest data |
| Reads | None | 6 to 27 for each MB written, on the copy that takes the stream |
| Processor, for each MB | About 1 ms, off the thread that serves writes. Compression then costs 0.4 to 1.5 ms less. | About the same as without |

A volume is searched only while 3% of its bytes repeat. For others, such as encrypted ones, a shard
spends 1 MiB and about 1% of its processor time on finding that out. While reads hold up a standby for
over 100 ms, the source refers only to what that standby has in memory.

Each record is checked against its own checksum after its references are filled in. If that fails, as
when a block has rotted at the standby, nothing is applied. The standby logs "must be sent again in
full", and the source reconnects and makes no references for 30 s.

## The goals

PostgreSQL meets its goal up to 256 MiB (0.20 to 0.38) and misses it at 1 GiB (0.63). InnoDB misses it (0.62
to 0.68) and so does Dovecot (0.88). On these traces the attachments alone, sent once, are 0.48, 0.55 to
0.58, and 0.77 of 0.1.0's bytes. We had expected InnoDB to write each attachment twice, but it never writes
pages that are freed before their flush, and the load expunges most mail within seconds. So one more trace
was recorded, with no expunges, and gave 0.55.

## Processor time

The machine was shared, so times vary by half. In ms for each MB, on PG and InnoDB: searching 1.0 to 1.4, and
compressing what is left 0.7 to 1.0, where 0.1.0 took 1.5 to 3.4 to compress. The first search took 2.2, most of it
in cache misses on wrong guesses; each guess is now prefetched, and checked against one cell.

The synthetic load and encrypted data repeat nothing. A scout keeps one sample of each 16 KiB, and the
search runs only on volumes whose samples come again. In `perf` of a lab at 2,500 writes a second for each
host, the scout was 1.1% of the nodes' samples on the synthetic load, and 0.9% on encrypted data. [Decoding base64](compression.md#base64-decoded)
gives some of that back on the former. The second copy
gets each batch unpacked, as it did before, so it reads and unpacks nothing.

## Slow reads at the standby

At first a batch that waited 100 ms for its reads stopped references to the volumes for 1 s. On a cold disk and
a busy machine, InnoDB's 0.412 then became 0.586. A pause of twice the wait gave 0.422.
But on a disk that takes 110 ms for everything, that pause could end while the stream was still stalled:
`References.SpareADiskThatIsSlowToRead` sent 0.57 to 0.66 in full, where it asks for over 0.7. The pause is now four
times the wait, which passes. InnoDB has not been measured with it.

## On real processes

`bench replay`, one run each on a machine with a load average of 30 to 120, so its lags say little. Each
promoted image was read back whole.

| Trace | Written, link | Carried for each byte | Offline | Lag p50, highest |
|---|---|---|---|---|
| PG | 80 MB/s, 300 MB/s | 0.148 | 0.147 | 0.08, 0.23 s |
| PG | 18 MB/s, 5 MB/s | 0.148 | 0.147 | 0.11, 2.8 s |
| PG, in a backlog | 40 MB/s, 3 MB/s | 0.156 | 0.147 | 24, 30 s |
| InnoDB, no expunges | 8.5 MB/s, 5 MB/s | 0.419 | 0.412 | 0.39, 1.5 s |
| Dovecot | 27 MB/s, 5 MB/s | 0.143; 0.163 at the highest load | 0.140 | 0.17, 1.3 s; 3.7, 4.9 s |

With PostgreSQL at 1 GiB the source node's memory peaked at 318 MiB, and the standby's at 208.
