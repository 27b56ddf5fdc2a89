# Baseline

Commit `fdda9af` is the first on which the whole job was measured at full size. Later
versions are measured against it.

```sh
D=/dev/shm/baseline
tidemark-lab up --dir $D --hosts 60 --databases 400 --standby-nodes 12 --split
tidemark-lab load --config $D/cluster.toml --site east --record $D/rec --rate 50000 --duration 60s --watch-lag west
tidemark-lab kill --dir $D east
tidemark promote --config $D/cluster.toml --site west --yes
tidemark-lab check --config $D/cluster.toml --site west --record $D/rec
```

That is 60 source nodes, 800 volumes, 12 target nodes and six etcd members, with a link of 35 ms and
300 MB/s (the delay line), on tmpfs. The content is mail, which zstd -1 shrinks 1.45 times.

**One run, on a shared machine:** a 32-core AMD EPYC virtual machine that was compiling as well. Its
one-minute load average was 22 at the start and 36 at the end, this run included, and its cores were
idle 42% of the time.

| Figure | Value |
|---|---|
| Rate | 49,998 writes/s, 135 MB/s; 3,000,009 writes, none failed |
| Lag at the west, 4,805 samples | p50 94 ms, **p99 254 ms**, p99.9 340 ms, max 397 ms |
| Write latency, from when it was due | p50 0.36 ms, p99 8.7 ms, p99.9 18 ms, max 58 ms |
| CPU, from start to the load's end | East's nodes 501 s, west's 116 s, east's etcd 38 s, west's 19 s |
| Resident memory | East's nodes 1,173 MiB, west's 428 MiB |
| `up`; `promote`; `check` | 3.7 s; 0.13 s; 1.6 s |
| Checker | Passed: every byte of 800 volumes, and no lag understated |

The east was killed just after the load ended, so the image held every write. Disasters in the
middle of a load are in [real-software.md](../decisions/real-software.md).

The lag is under 0.5 s, and misses the goal of 100 ms. The committed cut was number 1,230,
where a cut every 25 ms would have made about 2,400: half of the cuts were skipped or did not complete.
The write latency includes waits for a core, and no unreplicated run was made beside it, so it does not
say what replication adds.
