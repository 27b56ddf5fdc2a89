# 2,700 seeds from 11000001

The plan was 20,000. These took 3.1 hours of processor time, beside builds and labs that kept every core busy. Only the last 700 ran with healing and the fix of N205.

| Commit | Seeds, in hundreds | Of those, `--with` | Ran | Failed | Seconds for each |
|---|---|---|---|---|---|
| 36e4150e | 11000001 to 11000300 | `moves` | 300 | 0 | 3.9 |
| 07b4037b, before a rebase | 11002001 to 11002800 | `copy-moves`, `caps`, `moves`, `rollback`, `moves caps` | 800 | 2 | 3.6 |
| 209284cd, before a rebase | 11002801 to 11003700 | `moves rollback`, `failover-first copy-moves`, `disaster`, `caps copy-moves`, `moves copy-moves` | 900 | 0 | 3.3 |
| 0fab5496 | 11003801 to 11004300 | `lasting-fault`, `copy-moves`, `caps` | 500 | 1 | 5.8 |
| f3c5b82c | 11004301 to 11004500 | `moves` | 200 | 1 | 7.1 |

None showed a lost write or a wrong read.

## The failures, with those of other sweeps

| Seed | Whose fault | Cause | State |
|---|---|---|---|
| 11002663 | N225 | [A draining heir showed its own cut](heir-shows-its-own-cut.md) as the other site's. | Fixed |
| 11004141 | N227 | [A stand-in showed a second copy's cut](stand-in-outlives-the-rejoin.md) after the rejoin. | Fixed |
| 11004448 | N228 | See below. | Open |
| 9300069, 9300141 | N213 | [A restore waited 30 s twice.](two-waits-of-a-restore.md) | Fixed |
| 7400093 | N226 | [A halt came after its rollback had ended.](late-halt-of-a-refused-rollback.md) | Fixed |
| 11002723 | The oracle | Its new reader of a departed copy looked for the journal's end at a place that is no note. | It reads up to the note that ends the epoch. |
| 12000017 | The oracle | `move` orders again if a node refuses, though another may have halted its shards. One refusal was expected for each command. | `move` says when it orders again, and one more is expected then. |
| 204 `--with healing`, on an unfinished build | The simulated operator, by reading | A node got its own disk back between the order of a handover to it and the decision. The shard rightly stopped, and nobody restored it. `Loans` notes only a handover that was decided by then. | Not changed, as that build cannot be made again. |

Each seed that is fixed passed on its own commit with the fix alone.

## N228: a restore's shards went to their heir, which stopped

Seed 11004448 of f3c5b82c `--with moves`. An owner lost its disk, `move` ordered a handover, all three nodes crashed in turn, and etcd went back. `restore --yes` then rebuilt two shards on the old owner.
Within 0.3 s both were handed to their local copy, which stopped as old, since its peers knew of the restored position. The command said "has its data, but does not serve".

By reading, the voters still held a vote for that handover, which etcd had forgotten, and the restore asks only etcd. That was not confirmed.
With the operator allowed to go on, a second `restore` rebuilt both on the heir, and the run kept every other promise. No excuse was added, so such a seed still fails.

## The simulator

| Change | Result |
|---|---|
| `check_set_aside` no longer takes a departed copy's word. What it set aside, laid over its volumes and journal, must have all that it answered. | `DepartedCopy.*`. N207 itself stays: to finish that salvage takes a new role. |
| `carry_out` no longer excuses a refusal from while copies were made. | No seed needed it. |
| The oracle expects the renaming of a database that the nodes still tie to a moved shard, though the file does not (K78). | `Move.RenamesADatabaseThatOnlyTheUnreloadedFileHasTakenOffTheShard` |
| `--with caps` | 480 seeds, and no failure that came from a cap. It has no share of ordinary runs yet. A database's write limit is the NBD server's, which the simulator does not run. |

The profile is flat. The oracle's reading of copies takes 30%, half of that for copying each journal's log of syncs, and allocation takes 12%.
No longer listing each disk at each commit, nor zeroing what is then overwritten, took seeds 1 to 12 from 30.6 to 28.0 s, with the same counts. That is one run of each on a busy machine, and the two were not timed apart.
Preloading mimalloc gave 2 to 7%, and is not worth a dependency.
