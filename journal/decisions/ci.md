# CI: how labs and compilers share a machine

## The problem

A run took 37 to 56 minutes on 32 cores, and two of four were refused for tests that fail now and then. Every step ran after the other,
labs ran eight at a time on one disk, and a formatting error showed last. The aim was 25 minutes with nothing cached.

All figures below are from single runs, on 32 virtual cores of which 16 were busy with compilers.

## What a lab costs

The plan was 24 labs on 16 cores, since five sampled labs had used 0.45 of a core each. That is what a lab uses at rest, and most of it is etcd's.
Starts, loads and the polling of `status` take the mean to about 1.1 cores, and five hosts under load take three.

| Labs | Cores | Tests | Cores busy | Failed through crowding |
|---|---|---|---|---|
| 24 | 12 | `clients`, `config`, `disks` | 98% | 3 of 218 |
| 15 | 12 | `failover`, `hosts`, part of `replication` | 80 to 95% | 30 of 229: none in `failover`, 26 in `hosts` |
| 6 | 8 | `operate`, `upgrade`, `recovery` and others | 85% | 0 of 268 |
| 1 | 4 | Some of those 30, chaos and the benchmarks | 20 to 85% | 0 of 17 |

In the second run fifteen loaded labs met, since tests of one file start together. Their logs say `its processor is starved` 248 times, and `its disk is slow` 19 times.
The nodes were right. So such tests have four cores of their own, as do those that assert a time, and the others run five to eight cores.

| Option | Result | Chosen |
|---|---|---|
| An ext4 in memory for each test | 0.04 s to make and as long to remove. At most 17 GB for 15 labs. No lab waits for another's syncs. | Yes |
| A tmpfs | Not tried: it is not what a node runs on. | No |
| One test at a time to each worker, longest first | Not timed by itself. xdist's own dealing would give the first worker all the longest. | Yes |
| `GOMAXPROCS` of 1 or 2 for etcd, with or without `GOGC=400` | Six members at rest took 3.9 to 4.0 s in 10 s, against 4.1. | No |
| Polling less often | Not tried: some tests wait for states that pass. | No |
| Admitting a test only while cores are idle | Not built. A lab's load begins seconds after its admission, and no run would be like another. | No |
| Known bugs in the same pool | They need `contained`, which has no network and its own `/run`. They have four cores beside the builds instead. | No |
| The whole pool beside the compilers | Gains nothing, by arithmetic: it keeps its cores busy, so the same work is only laid out otherwise. It runs last, on a quiet machine. | No |

## What compiling costs

From ninja's logs, in core-minutes: the product and the lab 57, the simulator 19, and the three older releases 18, 29 and 37. Release 0.2.1 adds 48.
Seconds of one core, without and with a precompiled header:

| File | Header | `-O2` | With sanitizers | clang-tidy (libraries and gmock) |
|---|---|---|---|---|
| `node/receiving.cc` | Libraries | 15.6, 14.6 | 27.7, 26.7 | 10.5, 9.8 |
| `status/outlook.cc` | Libraries | 6.9, 5.4 | 13.5, 12.8 | 4.7, 4.5 |
| `store/journal.cc` | Libraries | 3.3, 2.1 | 5.3, 4.6 | 3.2, 2.9 |
| `ship/codec.cc` | Libraries | 1.4, 0.9 | 2.0, 1.5 | 1.3, 1.7 |
| `store/tests/first_format_test.cc` | And gmock | 6.4, 4.2 | 9.5, 7.5 | 4.8, 3.4 |
| `node/tests/deposed_copies_test.cc` | And the simulator's | 15.0, 6.9 | 17.6, 9.7 | 13.6, 10.9 |
| `simulator/tests/detour_test.cc` | And the simulator's | 21.1, 7.1 | 23.0, 12.0 | 12.4, 13.5 |

The headers take 7, 9 and 40 s to make, and 130, 170 and 590 MB. A second a file is little, but a run compiles some 3,500 files.

| Option | Result | Chosen |
|---|---|---|
| `target_precompile_headers` | Not built. It makes a header for each target, which would eat the gain of small ones. It does not reach the earlier releases, and puts g++'s header in clang-tidy's commands. | No |
| `tools/compile-precompiled`, which ccache runs on a miss | One header for each set of flags. ccache's keys stay, so CI and a developer share objects. clang-tidy reads files without it, and so still finds a missing include. | Yes |
| A header for clang-tidy | 50.5 s against 46.7 over the files above. | No |
| The earlier releases at `-O1` or `-Og` | 20% and 28% less, over the first four files. They would no longer be what was released. | No |
| The earlier releases with `-g0` | No gain. | No |
| Unity builds | Both folders that were tried have names that collide, `ship` and `node`. | No |

## The order of a run

1. The formatters and linters that need no build. A failure ends the run.
2. The programs and the earlier releases, on all cores.
3. Three lanes, on cores apart: known bugs on 4, tests with cores of their own on 12, and on 16 the other builds, unit tests and sanitizers.
   clang-tidy runs at idle priority beside the builds, and takes over each lane that ends, so that the three end together.
4. The other system tests, 20 at a time on all cores.

Under 16 cores the lanes run one after the other.

By these figures a run holds about 550 core-minutes of compilers, unit tests and clang-tidy, and its labs need about 450 with their slack. That is 31 minutes.
To reach 25, labs must cost less. etcd is the place to look.

## The first whole run

With the ordinary build and the releases in the cache, and most of the sanitizers' objects not, it took 1,633 s on a quiet machine. About 170 s of that were one failed test, whose difference pytest tried to print.
The three lanes ended at 358, 529 and 956 s, so the sanitizers' lane is the long one, and half the cores then idle for five minutes. The last pool took 677 s. No run with nothing cached has been timed.
