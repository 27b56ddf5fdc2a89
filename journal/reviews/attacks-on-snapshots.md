# Attacks on snapshots, bitmaps and rollbacks

A model that wrote none of it read the code line by line before it was merged, and then ran it on real processes, each node on an ext4 of its own.
Reading found ten faults, and about thirty runs found one more. The authors mended most before there was a build to show them on,
so "ran" below means that the mended build passed, not that the fault was seen.

## Found

| Fault | Outcome |
|---|---|
| A `trust-volume-` file gives a changed volume new checksums, unseen by the applier's observers. Snapshots then read the other bytes with no error, and a bitmap misses them. | That copy's past of the volume ends. Ran. |
| A graft renumbers the journal and keeps the store's id. So after a switchover, each move or restore erased that copy's snapshots and points. | They are carried over. Ran. |
| `snapshot delete` during a rollback was refused by the pledged copies, and carried out by all others. | It refuses first. Ran. |
| A `create` that was killed between two shards left a name that was taken and could not be read. | The next one replaces it. Ran. |
| That fix deleted a snapshot that another `create` was still making, which then exited 0. **Seen**, in one of five tries. | Copies say that it is being made. Ran. |
| A disk that another program filled for a moment ended a snapshot every 250 ms, whatever that freed. | Only while old content takes the last space, or a shard is about to stop. Under load, 3 s of a full disk still end the oldest. |
| No copy regains a snapshot, so replacing both standby disks in turn ends all. | Not mended. The manual says so, and `snapshot list` names those on one copy. |
| `rollback` took a user's snapshot `rollback-to` for its own, and deleted it. | Mended. Ran. |
| `tidemark-backup` exited 0 though its snapshot lacked a database. Pruning as the manual says could then remove that one's last backup. | Mended. Not run. |
| After a switchover and back, `rollback --at` took the standby's old point, though the source had a nearer one. | Mended. Not run. |
| Points outlast epochs, and each epoch numbers its cuts anew. So `--at CUT` could take another moment than the drill had shown. | A number that two points have is refused. The fix was read, not run. |

## Held

| Suspicion | Why not |
|---|---|
| A crash between releasing a hold and storing that revives a snapshot whose content was thinned | Each layer says from where on it serves each volume |
| A replay after a restart saves newer bytes as old content | The oldest entry counts |
| `promote --at` changes blocks that no bitmap names | An earlier snapshot has them already, and later ones end. Ran, with the way back. |
| A write that waits for room lands after the rollback's undo snapshot | The halt refuses it |
| Half a rollback is served after a power cut, a handover or a restore, or shows in a snapshot, a drill or a promotion | Ran, with every block differing and the rate limited |
| Flipped, cut, deleted or old files of one copy's history give other content | Ran, asking each node directly |
| Snapshots keep a site with full disks from being promoted | Ran |
| Bad names, times, durations and databases | Each of 32 such commands was refused |

## The comparer and the mover, on real processes

A rebuild, a local copy and a restore were each held at about a quarter and two thirds of their bytes. Then the sender froze or lost power, the receiver got
its disk or files of the first moment, or blank files, or the volumes grew. Every copy's file equalled the source's afterwards, before any `verify`.

Also passed: leaders of both sites frozen or cut off ten times, with a drill after each; a disaster amid two hosts that came and went;
and a deposed source that could reach only a node that had missed the promotion.

Not tried: volumes over 14 MiB, a history too large for memory, eviction by a flood, TCP and kernel clients, real engines.
