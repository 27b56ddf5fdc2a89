# Compression

## The problem

Mail at 4/3 of the link fits only if it shrinks to under 0.75. Some volumes are encrypted, often on
the same shard as plain ones, and the CPU belongs to the mail engine.

## Levels and windows

One zstd stream, flushed every 32 KiB; size after and MB/s of one core's CPU time. One run, on a
busy 32-core AMD EPYC guest. `mail` is the load's content (mostly base64); `text` is 16 MiB of Perl
and Python sources and manuals.

| Level | mail | text | Memory |
|---|---|---|---|
| -20 | 0.971, 864 | 0.571, 325 | 2.8 MiB |
| -5 | 0.922, 620 | 0.390, 238 | 2.8 MiB |
| 1 | 0.692, 232 | 0.265, 185 | 2.8 MiB |
| 3 | 0.661, 97 | 0.240, 106 | 3.5 MiB |
| 5 | 0.656, 52 | 0.223, 59 | 5.7 MiB |
| 7 | 0.654, 30 | 0.210, 35 | 8.7 MiB |
| 9 | 0.653, 22 | 0.207, 26 | 14.7 MiB |

Level 1 is the usual one. A channel that is behind steps up to 5 while its worker is under a quarter
busy, and down to -20 while it is over 80% busy. Negative levels skip entropy coding, which is all
that base64 gains from. Forcing it on (level -20: 0.737 at 431 MB/s) needs zstd's unstable API.

Mail in which everything comes twice, at a distance, at level 1 and level 3:

| Distance | 128 KiB window | 2 MiB (chosen) | 8 MiB |
|---|---|---|---|
| 16 KiB | 0.349, 0.342 | 0.347, 0.332 | 0.347, 0.332 |
| 512 KiB | 0.692, 0.670 | 0.410, 0.330 | 0.410, 0.330 |
| 3 MiB | 0.691, 0.670 | 0.690, 0.659 | 0.690, 0.331 |

At level 1 a window over 2 MiB finds nothing more, and costs 6 MiB at each end of every channel.

## Encrypted beside plain

Alternating 4 KiB of mail and of random bytes gave 0.913, where 0.846 is possible: the random bytes
flatten the statistics of the block. Statistics for each volume would need a block for each volume
in every batch, and would miss an attachment inside a file system. So each 512 bytes is sorted by
how many values 64 of its bytes take, and the noisy cells go round zstd. In the unit test, half
base64 and half noise takes under 0.89, of a possible 0.875.

Noise can still repeat, as when a page copies a compressed attachment from its log record. Release 0.1.0
tried it in a block of its own, at intervals that doubled up to 4 MiB while that did not pay.
[References](references.md) now find such repeats, so the trials are gone.

## Base64 beside text

At 0.69 the customer's peak keeps the link 93% busy, and any hiccup drains slowly. The same sorting
tells base64 from text, and each kind now gets zstd blocks of its own. Level 1, 32 KiB batches, one
run on a busy machine; size after, and MB/s to compress and to unpack:

| | mail | text | A program (`cmake`) |
|---|---|---|---|
| Noise apart | 0.692, 438, 1,102 | 0.287, 330, 1,134 | 0.472, 317, 964 |
| Noise and base64 apart (0.1.0) | 0.662, 448, 1,012 | 0.289, 324, 1,080 | 0.480, 294, 867 |

That is what level 3 gave before, at half its cost. Batches of 16 KiB give 0.667, and of 128 KiB
0.657.

## Base64 decoded

Runs of base64 now go round zstd at six bits a digit, by table look-ups, and only their line ends go through
it. Cells of zeroes are left out, so they no longer push text out of the window. The load's content shrinks to
0.644 in place of 0.661 (`bench codec`, batches of 167 kB).

It is cheaper, too. On a busy machine, compressing PostgreSQL's trace, which is mostly base64, took 1.2 to 1.7 ms
for each MB in place of 3.4. The load's content gains less, since its text takes most of the time: 2.5 ms both
before and after to compress, and 0.9 in place of 1.0 to unpack, in one run of each. In `perf`, both ends together
took a quarter less when scaled by code that had not changed, so the gain is between none and that.
