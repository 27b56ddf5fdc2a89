# One machine, in 0.3.0 and after

97ac73fe and 35057cd4 ran in turn on a quiet virtual AMD EPYC machine of 32 cores, for 30 s each. The newer build's load drove both. Every image that was checked passed. Times are p50; p99; p99.9; the slowest, in ms.

## The peak

`tidemark-lab bench peak --volume-size 32MiB --duration 30s`: 60 + 12 nodes on tmpfs.

| Turn | Build | Writes/s | A write | µs, all nodes | Lag p99, ms | Longest hold | Mirrored |
|---|---|---|---|---|---|---|---|
| 1 | 0.3.0 | 126,658 | 46; 18,790; 32,046; 32,046 | 224 | 23,354 | 65 | 57 |
| | New | 149,947 | 5.7; 59; 201; 337 | 154 | 386 | 13 | 60 |
| 2 | 0.3.0 | 150,049 | 5.2; 50; 243; 292 | 151 | 377 | 11 | 60 |
| | New | 149,974 | 5.2; 43; 145; 348 | 151 | 352 | 13 | 60 |
| 3 | 0.3.0 | 150,109 | 6.2; 85; 161; 306 | 157 | 499 | 15 | 60 |
| | New | 149,925 | 6.6; 104; 245; 283 | 159 | 474 | 10 | 60 |

**The builds do not differ beyond the spread.** The run that fell behind was the machine's first, and its cause is not known.

## One host

`tidemark-lab bench host --rate 13500 --duration 30s`: eight cores and ext4, with three shards mirrored.

| Turn | Build | A write | nbdkit, just before | µs, all nodes |
|---|---|---|---|---|
| 1 | 0.3.0 | 0.61; 1.39; 3.41; 6.3 | 0.53; 1.29; 2.02; 6.0 | 186 |
| | New | No figure | A read was called wrong. | |
| 2 | 0.3.0 | 0.65; 1.79; 4.46; 19 | 0.55; 1.41; 2.39; 7.4 | 188 |
| | New | 0.67; 1.44; 1.97; 3.8 | 0.52; 1.23; 1.95; 6.8 | 194 |
| 3 | 0.3.0 | 0.70; 1.70; 4.00; 6.9 | 0.54; 1.62; 3.31; 7.0 | 195 |
| | New | 0.68; 1.52; 2.20; 4.7 | 0.50; 1.18; 1.72; 3.0 | 192 |

The new build's p99.9 is lower, but so was nbdkit's beside it, and there are only two runs. [N260](../bugs/n260-every-checkpoint-hurried.md) has three turns against 0.2.1.

In the first turn the load said that a read from nbdkit "did not return acknowledged write 8000000880e", which ended the benchmark before Tidemark ran. Its files were not kept (N357).
A guess is that nbdkit tore a sector that was being written again, which NBD allows.
