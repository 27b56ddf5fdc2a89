# Linking, the allocator, and profile-guided builds

## The problem

A node wakes with cold caches, so [a write's cost](serving.md) follows the pages of code and the calls on its way. It had 31 shared libraries of Abseil alone, and allocating took 6% of the loops' time.

## What was tried

`experiments/serving/build-variants` and `rows`: `bench peak --rate 110000 --duration 6s`, with 60 + 12 nodes on tmpfs, which filled a quiet AMD EPYC machine of 32 cores.
Three runs in turn, with every image checked. Each row adds to the one above.

| | p50, ms | p99 | Lag p99, ms | The standby's µs for a write |
|---|---|---|---|---|
| Shared libraries | 4.3, 5.2, 6.5 | 29, 39, 45 | 352, 310, 440 | 57, 60, 60 |
| **protobuf, zstd, Abseil and libaio inside** | 4.0, 4.9, 5.4 | 28, 33, 44 | 325, 306, 331 | 56, 59, 58 |
| jemalloc | 6.4, 5.3, 5.9 | 79, 53, 76 | 686, 533, 466 | 63, 62, 61 |
| A profile, link-time optimization and `-fno-plt` | 4.7, 4.2, 4.2 | 59, 50, 47 | 365, 285, 285 | 58, 60, 58 |

**Static linking gains a little in each run,** and costs nothing but a new package for a fix in one of those four. OpenSSL stays shared. So does the C++ library: Debian has fmt, spdlog and toml++ only shared, and they use it.

**jemalloc lost,** though in a profile of eight nodes it had spent a third less time allocating than the C library. Why was not traced. A guess is the page faults after it gives memory back.
A node also held 11 MB more. It is `experiments/serving/jemalloc.patch`. In the same profiles mimalloc was no faster than the C library, and huge pages for the heap showed no gain with any of the three.

**The profile takes a quarter off the median,** and is not used. Its training runs real nodes, so no two builds would be the same, and a stored profile goes stale with each change.
The two builds also take twice as long. Training in the simulator would repeat, but leaves out the loop, TLS and NBD.

**Link-time optimization alone, with `-fno-plt`, saved no processor time** in [a crowded sitting](../measurements/where-the-time-goes.md#release-030) at the peak: 156, 165 and 161 µs a write, against 184, 153 and 154 without it.
The p99 was 377, 32,481 and 1,678 ms, against 20,401, 1,913 and 1,527, which is noise. The node's own program has only a fifth of a profile's samples. Not kept.
