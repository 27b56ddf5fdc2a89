# Attacks on the fixes to recovery

Each fix was read line by line, and each suspicion was tried as a scenario of the simulator. None was tried on real processes.
Reading found every fault with an id below but R2, which an old seed showed.

## Who may serve ([W33](../bugs/w33-unconfirmed-source.md))

East loses power, west is promoted behind a dead link, and east starts again, unless a row says otherwise.

| Id | Attack | Outcome | State |
|---|---|---|---|
| C1 | `promote --site east`, without `--yes` | East served. The order that finishes a promotion counted as the operator's word. | Fixed |
| C2 | With no etcd, one standby node answers before the promotion, and the other long after it, having missed it | East served. The two answers counted as the whole site's. | Fixed |
| C3 | After `promote --without-etcd`, the old etcd and a node that missed it come up first | East served. | Fixed |
| C4 | East gets the word, but its etcd is down. The link fails, west is promoted, and that etcd returns. | East served, on a word that no shard had used. | Fixed |
| C5 | The same, with the etcd failing after the hearing | East served, though the word had lapsed. | Fixed |
| C6 | The same with `confirm`, and no promotion | One node served, and the next one to start waited. | Fixed |
| C7 | West loses power just after etcd has its epoch, and `promote` is run again | It fails each time with "no answer in time". `confirm` works, but is not named. | Fixed |
| C8 | Six standby nodes with no etcd, over a round trip of 1 s | A rightful site needs `confirm`, since the fix of C2. | Passes on 97d985d, with no fix known |

**Held:** `switchover`, `switchover --cancel` and a reload that adds a shard give no word. A node without replication needs none. The word outlasts a reload.
Twelve standby nodes whose etcd hangs give it. Sixty runs of ten crashes each, of a mirrored host or its neighbours on a link that comes and goes, lost nothing.
At a site that was once promoted and is starting, `promote --yes` counts as `confirm --yes`, and says so.

**A wait makes tests pass for the wrong reason.** Two that expected an old disk never to serve went on passing, since its site now waited for a word.

## A restore's choice of image ([L1](../bugs/l01-silent-second-copy.md))

| Id | Attack | Outcome | State |
|---|---|---|---|
| R1 | The rejoin commits its first cut, and the link fails before the source hears. The second copy goes on for 20 s, and the owner loses its disk. | The plan took the standby's cut, 16 MB of journal behind the second copy. | Fixed with the rejoin past a dead node |
| R2 | The second copy has stopped on a passing error (seed 4203706) | The restore rightly waited. But status did not name the copy, and the message suggested an empty disk. | Fixed with the rejoin past a dead node |
| R4 | The owner has lost its disk, and a reload adds a node, or sets one standby copy | The second copy with the only image was given up, with no racks even without a word. The plan then took the deposed site's. | Fixed |
| R5 | After the fix of R1: the current standby copy is down, and the other is older than a stale second copy | The plan took the second copy, and did not wait. | Fixed with the rejoin past a dead node |

**Held:** a second copy that is paused, stopping, cut off, unreadable at its start, back from an empty mount, or restarted at six moments of the plan.
A dead one bars no restore after the rejoin, and a stale one is not taken while the standby is silent, nor after a switchover.
Forty rejoins with a dead owner and three power cuts at random moments ended with equal sites.

## Reloads ([L8](../bugs/l08-promotion-overtakes-a-reload.md), [racks](../decisions/placement.md))

| Id | Attack | Outcome | State |
|---|---|---|---|
| R3 | A node stores a config, refuses it as the promotion has come, and restarts | It served the new volume before its site's etcd or a peer had that config. | Fixed with the rejoin past a dead node; not tried again |

**Held:** a config that one node takes just before the promotion, at six timings. The last member removed by a reload while the other is detached, or replaced by a new shard.
Five changes of racks under load, each followed by a power cut. A host that dies at six moments of such a change.

## What the simulator gained

- The oracle reports a plan that goes without an image which a sound disk holds. L1 had shown only as a handover that never ended.
- It reports a site that has started as a whole since it was deposed, and serves. Three runs in ten set `start_unconfirmed`, so that old disks are still judged with the link down.
- The operator restarts a stopped second copy that a restore waits for.
- It attaches a new shard that is withheld, if etcd has gone back at the promoted site. That shard's node was first told of the epoch before the promotion. It is on the safe side, and status says what to do.
- It overwrites blocks that no copy has, also where a first copy waits at them (seed 90 of one build). The oracle had taken an incomplete copy for one that may have them.
  That seed then showed that an image with lost blocks did not count as restored from the deposed site.
- It runs `confirm` when a stand-in asks for that, unless the site's etcd has gone back.

## Fresh seeds

7,000 from 5000001 on, on eight builds up to b2c042d, of which six failed. None ran with the rejoin past a dead node.

| Seed | Build | The verdict | Cause | State |
|---|---|---|---|---|
| 5002091 | Before the oracle's mends | The operator never agrees to a restore | As [4200462](../bugs/simulated-seeds.md) | Passes with them |
| 5003302, 5004220 | 97d985d, 3085b42 | A restore takes too long | A lost host's peers had all restarted, so its stand-in waited for `confirm`. Each `restore` waits 30 s and then offers a loss. Only status named `confirm`. | Pass once the operator confirms. [W43](../bugs/w43-restore-gives-up-saved-writes.md) is fixed. |
| 5004111 | 3085b42 | A cut is wrong | The source's file was emptied during the first copy to a seeded standby. At one lost block the standby's file keeps its seed, with no mark, and its status counts that block as bad. The oracle knows only marks and strikes. | The oracle's fault. The standby's reads were failing when the mark came, so it kept the mark out of place, by design: a debugger showed `Unplaced::keep` for that block. A read of such a block fails (`UnreadableBlock.*`). The oracle now knows those files. |
| 5005495 | 3085b42 with that operator | A volume does not serve within 30 s | By the log, its first copy took 30 s to pass 19 blocks that nobody had. | Passes on dea177f, so it could not be traced further |
| 5005670 | The same | A switchover never ends | By the log, shards were detached before their host had first run, or the group had a config. That host then waits for a `reload`, which only its log says. | A limit: to that host, its shard looks like one that an edited file has added, which it must not serve blank. `FirstConfig.AReloadAdmits…` shows that the advice works. |
| 6004378, of a later sweep | dea177f | The source never serves again | One node a site. The standby lost its disk, the source's etcd went back, and the source restarted, so nobody knew its disk. Status names `trust-this-disk`. | On the safe side. The simulated operator does not take that step. |
