# Durable answers, and the journal that makes them cheap

## The problem

Version 0.1.0 answered a plain write from the page cache. A power cut could then take it while a write on
another host that depended on it was committed, which breaks P1. Its journal had three more faults:

- It was written on the loop, so a busy file system stopped the node, and only reserved, so its first lap was slow.
- Each sync rewrote the sector of the one before, and trusted a tear to leave each byte old or new.
- One bad sector in the last sync looked like a torn write. In 7 of 8 trials the node then served without a FUA write.

Answering only after the sync was a matter of deleting code: the written mark, two 100 ms timers, and batches that
"may wait". The work was in the journal.

## Options

A position counts bytes of records, and mirrors, etcd, the backlog and the standby all store positions. A node that
lost its last records puts them back from a neighbour, in other syncs, and must reach the same positions. So
nothing that depends on how records were grouped into syncs may take up positions.

| Option | Outcome |
|---|---|
| Padding and parity in the ring, with a map from positions to offsets | Not built. A write of 2.7 KB takes 8 KiB, so the ring is full when positions say a third, and all that reacts to a half-full journal acts too late. |
| A dense ring, with the parity just behind the head | The first idea, and wrong. The next sync overwrites the parity and the shared sector together. |
| `ring-at-each-sync`: whole sectors go to the ring, and the rest and the parity to a small log | Two writes and a flush for each sync. |
| `second-sync`: no parity, but a mark that is synced after the data | It can only refuse a bad sector, not mend it. The patch has the cost and not the logic. |
| **Chosen:** a small sync is one frame in the log, and the ring catches up when half the log is full | One write. Small records are written twice; large syncs go straight to the ring. |
| `log-4m`: the same with a log of 4 MiB, so that one write in 170 fills the ring and not one in 20 | No better. |

The records did not change, so a journal of version 1 needed only its old way of finding the end.

## Measured

`experiments/journal/compare`, beside the three patches. One node without replication, on ext4 on a virtio disk with a
write-back cache and no FUA, on 32 cores that ran nothing else. Random bytes. Builds ran in turn, three rounds, all shown.
Latencies are in µs from when a write was due, with Poisson arrivals at 1,000 a second for 2 s, from a Python client
with one write in flight. So a p99 rests on 20 writes, and one stall of the disk fills it. Each run was read back.

| | 9aac231 | Chosen | `second-sync` | `ring-at-each-sync` | `log-4m` |
|---|---|---|---|---|---|
| FUA, 4 KiB: p50 | 1006, 696, 779 | 427, 514, 492 | 673, 768, 1086 | 559, 611, 669 | 486, 461, 475 |
| p99 | 7459, 6065, 12268 | 2348, 4144, 2885 | 2918, 3544, 13210 | 2553, 4535, 2561 | 7077, 2313, 11289 |
| 8 KiB and a flush: p50 | 1035, 967, 1053 | 546, 628, 748 | 1133, 937, 1163 | 730, 802, 672 | 641, 631, 744 |
| p99 | 14042, 8875, 11001 | 4995, 4616, 5092 | 20046, 8653, 11644 | 4807, 8815, 6001 | 7002, 6526, 54615 |
| Plain, 4 KiB: p50 | 133, 132, 135 | 401, 484, 488 | 574, 1068, 690 | 476, 598, 678 | 467, 512, 504 |
| p99 | 330, 359, 457 | 5330, 9026, 9115 | 10100, 21828, 8412 | 5073, 13945, 44117 | 4145, 13390, 9154 |
| fio, 4 KiB and a flush, a second | 2054, 1929, 1889 | 2504, 2309, 2268 | 2055, 1785, 1926 | 2256, 1898, 2091 | 2209, 2288, 2747 |
| fio, 1 MiB and a flush | 48, 194, 237 | 371, 333, 289 | 337, 291, 355 | 381, 319, 314 | 340, 317, 306 |
| fio, plain 4 KiB | 4433, 4286, 3934 | 3085, 2938, 2595 | 2246, 1858, 2183 | 2631, 2292, 2068 | 2989, 2415, 3027 |
| The same, 32 in flight | 69528, 69888, 65348 | 27120, 27217, 26737 | 24731, 15474, 22262 | 28421, 22383, 25783 | 29227, 26491, 20124 |
| pgbench, 4 clients, a second | 718, 622, 615 | 765, 717, 713 | | | |
| Dovecot deliveries a second | 78, 74, 68 | 80, 72, 76 | | | |

Engines gain a little or nothing. Plain writes pay for what they now get: 350 µs each, and 60% of their rate with 32
in flight. The chosen build was commit 5be667d, whose volumes have checksums too.

Those latencies flatter the new journal, as they fall in the old one's first lap, its slow case. So a second sitting, with
14a662a, also timed them after the ring had wrapped:

| | First lap: 9aac231 | New | Later lap: 9aac231 | New |
|---|---|---|---|---|
| FUA, 4 KiB: p50 | 526, 666, 816 | 399, 377, 471 | 380, 380, 423 | 365, 333, 413 |
| p99 | 4324, 6123, 5622 | 3115, 2171, 4605 | 1733, 1632, 1708 | 1974, 1890, 3566 |
| 8 KiB and a flush: p50 | 672, 858, 924 | 524, 465, 558 | 560, 530, 500 | 712, 453, 555 |
| p99 | 8336, 9443, 12538 | 3007, 2516, 3169 | 5271, 4877, 3683 | 3735, 1891, 2454 |

In later laps the medians are level, a flushed write's p99 is better, and a FUA write's p99 was worse in all three
rounds, by 0.2 to 1.9 ms. The cause was not traced; the sync that fills the ring is the suspect. In that sitting fio's
flushed writes of 4 KiB, all in later laps, rose from 2476, 2723 and 2466 a second to 3062, 2900 and 3154.

A p99 of 20 writes is weak evidence, so a third sitting, with 17512b2, ran `compare --only fio --seconds 8`: 8,000 writes
for each latency, and 80 beyond its p99. The method was otherwise the same: 32 cores that ran nothing else, the builds in
turn, no warm-up, three rounds, all shown.

| | First lap: 9aac231 | 17512b2 | Later lap: 9aac231 | 17512b2 |
|---|---|---|---|---|
| FUA, 4 KiB: p50 | 956, 633, 992 | 460, 438, 402 | 467, 416, 518 | 415, 444, 419 |
| p99 | 13201, 9082, 15856 | 3551, 9648, 2901 | 2253, 3689, 3193 | 7556, 2260, 2718 |
| 8 KiB and a flush: p50 | 1017, 778, 1309 | 700, 645, 554 | 723, 572, 626 | 606, 770, 541 |
| p99 | 9847, 8920, 14717 | 3949, 4863, 3180 | 5024, 3509, 11666 | 2540, 10586, 2829 |
| Plain, 4 KiB: p50 | 151, 114, 179 | 584, 403, 430 | 150, 136, 143 | 452, 474, 416 |
| p99 | 601, 386, 964 | 4778, 4766, 18463 | 449, 378, 396 | 2706, 3202, 3640 |
| fio, 4 KiB and a flush, a second | | | 2277, 2283, 2221 | 2675, 2519, 2814 |
| fio, 1 MiB and a flush | | | 280, 330, 349 | 306, 257, 299 |
| fio, plain 4 KiB | | | 3951, 4069, 4371 | 2971, 2972, 3334 |
| The same, 32 in flight | | | 52345, 54409, 52809 | 25081, 21101, 26746 |

The steady loss did not repeat. In later laps a FUA write's p99 was worse in one round, by 5.3 ms, and better in two, by
1.4 and 0.5 ms. Nor did the steady gain in a flushed write's p99, which was also worse in one round. Rounds of one build
differ by more than the builds' medians do, so these runs show neither a loss nor a gain there, and cannot rule out a small one.
Flushed writes of 1 MiB, ahead in the first sitting, were behind in two rounds of three.

A fourth sitting, with 2f3dad6 and `--seconds 3`, on a machine whose host was busy, in later laps:

| | 9aac231 | 2f3dad6 |
|---|---|---|
| FUA, 4 KiB: p50; p99 | 442, 470, 431; 2546, 2902, 1750 | 465, 336, 367; 2294, 1646, 2411 |
| 8 KiB and a flush: p50; p99 | 619, 603, 565; 3806, 3638, 3911 | 632, 622, 595; 2990, 2652, 2468 |
| fio, 4 KiB and a flush, a second | 2173, 2204, 2135 | 2246, 2297, 2701 |

In the first lap the new build was faster in every round, at p50 and p99.

The first build wrote the zeroes while it made the store, which is on the loop, so a node that gained a shard stopped
serving for as long as 256 MiB take. A thread now writes them ahead of the head.

`Worker::allow_shortcut` ran a sync on the loop while syncs took under 8 µs. No disk is that quick, so it is gone.

## Large writes

A write of 32 MiB was hashed and copied in one turn of the loop. Passing it on in pieces would let a cut, a takeover or a
power cut tear it. So the NBD session lends its buffer, the journal prepares one record in each turn behind its head, and
the head then moves over all of them at once. Later writes queue behind it, as they would for its sync.

`experiments/journal/large-writes` takes the longest read of another volume during each of 15 such writes, without
mirrors. In the second sitting its median fell from 18.1, 16.0 and 17.5 ms to 2.1, 2.1 and 2.4 ms, and its worst from 28 to
4.7 ms. That does not show the 2 ms of a hold. With the steps alone, `strace` found 6 ms in one `munmap` of the buffer,
which another thread now does.

## One checksum from end to end

A record's checksum is that of its payload, which the running hash already covered, so the format needed no new field.

- *On the link,* 8 bytes for each record would add 1.7% to a write of 2.7 KB that compresses as Dovecot's do. So a batch has one checksum,
  folded from its records'. A mismatch drops the channel, which resends everything unacknowledged in any case.
- *The standby journals a piece under the checksum that passed,* and does not hash it again. Damage after the check is
  then found by the applier.
- *Mirrors* carry the journal's bytes as they are. The link does not: 48 bytes of header would cost 10%.
- A batch's `Progress` is covered only by TLS.

## What the tests found

- The fake disk now leaves garbage in one torn sector. That broke the opening of a version 1 journal, which wrote its
  last records again "to be safe" though its end mark vouched for them.
- Seed 63 lost a write to a spoiled sector and a flipped bit in one sync. That is the stated limit, so the fake now
  gives a journal one bad sector at a time.
- Two seeds refused a journal as damaged. By reading, the strike could spoil the sync of a recovery, which has no
  parity, so that refusing is right. It no longer does.
- That was not all: three more seeds did so, and a trace of the journal's writes and syncs showed two causes.
  - In two, the product was wrong. A sync wrote the ring, the next one failed yet reached the disk whole, and one sector
    of the first went bad. Recovery checked the ring only for the newest frame, and refused with the parity at hand.
    It now uses every frame's, but leaves sectors behind the checkpoint alone: to an old parity, one that the next lap
    has taken looks bad.
  - In the third, the strike was wrong. It took a write to the log that was never synced for the end of the last sync,
    and so spoiled what a recovery had copied three starts before. It now also looks at what was synced.
