# Testers after 0.3.0, and of its first fixes

Five testers, none of whom wrote the code, worked on real processes. The machine was crowded, so none judged a time.

| Tester of | Code | Found | Passed |
|---|---|---|---|
| The record of clients' requests | 0.3.0 | N338 | 7 scenarios of the promise check, and 122 images under large and scattered writes with faults |
| Clients | 0.3.0 | N339 to N342 | Two runs against a model over TCP and TLS, and a device on Linux 6.12 |
| The operator's tools | 0.3.0 | N334 to N337 | 8 of 10 random series of commands. Two stopped at a documented wait. |
| The first fixes | 35c31e6a | N348, what is left of N291, and gaps in the fixes of N278 and N283 | Four runs on slow volumes, of which two ended early |
| The later fixes | 9e331a96 | A backlog that stopped a snapshot's shard, and what is left of N334 | Snapshots of 0.3.0 through an upgrade and a drain, a full promoted disk, and one scenario of the promise check |

Nobody has tried to break the fixes for a forgetful etcd, the revocation list, U7 and U10 to U15, N274, N276, N290, N335 to N337, the mending of snapshots or the cuts in the tails.
Upgrades, `verify --repair` on copies that differ, and the packaged units still have had no tester.

## Leads that were not followed

- A rollback of 13 MB amid faults took over 40 s, and reading a snapshot of 336 MiB under load up to 55 s.
- `rejoin` reported 17 to 27 GB to go with under 400 MB of data. It probably counts trims.
- A `reload` at a promoted site did not end in 25 s, just after its disk was filled and freed. A `move` on slow volumes gave up after 15 s.
- In one simulated run, a write waited over 1 s for checkpoints.
- By reading: `move` does not check its release again after a node's restart. A mapper that is killed between connecting and linking leaves a device. `verify --repair` removes a running drill's devices. A target starts without a volume that is refused.
- By reading: a shard's peers can name a dead host while its named voter shares the owner's rack. `LocalFeed::delivered` takes a position unchecked.
