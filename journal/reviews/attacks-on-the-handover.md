# Attacks on the handover

By a tester who wrote none of [the handover](../decisions/handover.md), [the lease](../decisions/lease.md) or [`move`](../decisions/move.md).

## The oracle

`testing/simulator/ownership.h` goes by what clients are answered. Two choices shaped it.

| Question | Not chosen | Chosen |
|---|---|---|
| What makes two owners | Both open the export. An owner that is cut off cannot know better, so it must be allowed to. | A request succeeds that was *sent* after the new owner's first answer. |
| An answer that the old owner gives late | Forbid it. It may lie in a socket's buffer for any time. | Its write must be in the new owner's image. |

Stale clients send reads, flushes and writes on old connections, and under old names to every host. No history has their writes, so one that lands
unanswered shows in the next read or cut.

The first runs gave one change of owner a seed, since the other faults seldom left the link healthy for long enough. Handovers in a row, each
once the last has settled, with faults aimed at their steps, give four. Changes are counted by part.

| Rule removed | The first seed `--with moves` that notices | It says |
|---|---|---|
| `an-heir-renames-its-volumes` | 1 | A dead name is answered. |
| `compare-an-owner-that-passed-the-seal` | 1 | The local copy is wrong. |
| `rename-a-moved-database-everywhere` | 3 | A dead name is answered. |
| `ask-for-the-title` | 5 | An answered write is lost. |
| `answer-under-a-lease` | 10 | A dead name is answered. |
| `the-standby-stores-an-heir` | None of 40 | |
| `outwait-the-lease`, `only-the-owner-unseals` | None in 150 s, which is under 40 | |

So random runs are weak evidence for the last three. `StaleClients.*` keeps one failure in the tests: an owner whose clocks all stood still.

## What was found

| By | Fault | State |
|---|---|---|
| Reading | A handover that etcd forgot before the standby had it could come back with a node that knew, and depose an owner that had answered since. | [Mended](../bugs/o07-forgotten-handover.md) |
| Reading | The death of a shard's last mirror, with the link down, stopped its writes though its lease still ran. | Mended |
| Reading | A local copy on an empty disk vouched that nobody had inherited. | Mended |
| Reading | If the link fails just after the swap, nobody serves, with both hosts healthy. | `confirm` ends it. A stated exception to P4. |
| A seed | A reload to one copy left an owner waiting for ever for a word that nobody gave any more. | Mended |
| Two seeds | The same reload, between the swap and the heir's hello, had the standby refuse the heir for ever. | Mended, unless that copy also restarts. Its refusal then names the way out. |
| A seed | An old owner that read its heir's note called its own disk old. | Mended, unless etcd has gone back too |
| Reading that fix | A disk that was proven old went on answering while it asked etcd. | Mended |
| Reading | After a promotion between the old owner's stepping down and the heir's graft, neither has anything to salvage. | [Mended](../bugs/promotion-in-mid-handover.md) |
| The oracle, in an older test | A promotion that overrules an earlier one, with `--without-node`, gives the same export names. | [Mended](../bugs/overruling-keeps-the-names.md) |

## Runs

| Build | Seeds `--with moves` | Failed |
|---|---|---|
| The first handover | 1 to about 540 | Three of the faults above; two of the oracle's; one of the simulated operator's, who did not move shards home for a reload |
| With the fixes from reading | 1 to about 270, in the denser runs | The refused heir again; one of the oracle's |
| 1b758c6, with the simulator of dd5c822 | 1001 to 1500: 1,919 changes of owner, 813 promotions, 168,422 cuts | None |

No seed showed two owners, a lost answered write, or a stale write that landed. Later changes ran only seeds 1 to 20.

The oracle's faults, each of which made it a little more lenient:

- It took a write of up to 254 KiB for one that cannot be torn. A quarter of the journal is rounded down to blocks, so that is 252 KiB.
- A stand-in brought a local copy to a seal, etcd forgot it, and the owner went on without those unanswered writes. Such a copy is now excused.
- It looked for set-aside writes on a node that had just handed the shard over. It now checks none for that shard.

On real processes, one run each, with no fault found:

- A stopped owner woke with eight writes, a flush and a trim queued. All failed. The shard then went home, away again, and through two switchovers.
  Every earlier URI stayed refused, each read was right, and `verify` found the sites equal.
- Three operators ran `move` on random hosts at once for 45 s, under load, with databases that span hosts. One of 57 commands gave up. Both sites had every answered write.

## Fresh seeds without moves

On ba243c1: about 2,000 from 9000001 on, and about 900 from 9100001 on `--with local-copies`. Both were stopped early, so the counts are estimates.

| Seed | Cause | State |
|---|---|---|
| 9000774 | [A comparison on a full source left writes out](../bugs/comparison-on-a-full-source.md). | Mended |
| 9000818 | By the log, the simulated operator gave the source up and promoted, while its own restore went on. | It now stops that restore. The seed had moved, so that is not confirmed. |
| 9001050 | As [6004378](attacks-on-recovery.md#fresh-seeds): status names `trust-this-disk`. | The simulated operator does not take that step. |
| 9001965 | A detached shard's disk was emptied before a promotion. Status names `restore`. | Nor that one. |

## Tests that flipped with timing

| Test | Cause | State |
|---|---|---|
| `Reload.NoCutIsCommittedWithout…` | [The config overtook its reload](../bugs/reload-leaves-a-copy-behind.md), in 7 of 200 seeds. | Mended |
| `CrashLoop.AsSoonAsItServes…` | [A race for the seal](../bugs/g05-crash-loop.md) | Mended |
| `SeldomAwake` | It held a lag that was sampled at random to 1 s, and commits pause for 0.98 s: a sleep of 0.9 s and a takeover. With the link's delay, 3 of 30 seeds failed. | It holds every pause to 1 s. Its bound on the reported lag is looser: 2 s. |
| Seed 126 of b708a9a | A restore waited its 30 s for a stand-in, and the run gave it 30 s in all. | It gets the 90 s of any chore. |
| Seed 5005495 of 3085b42 | A read of a block that nobody has waits 5 s, and a first copy reads in steps of 128 KiB. The volume had six steps, and took 30 s. | Open |
| Seed 8 | By its message, [G10](../bugs/g10-restore-under-moving-cuts.md). It was not run again. | |
