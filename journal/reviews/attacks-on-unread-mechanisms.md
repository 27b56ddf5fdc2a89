# Attacks on mechanisms that only their authors had run

By a model that wrote none of them, on fbefb49: reading, and then real processes under [the promise check's](promise-checks.md) load, on a shared machine.
Each node had its own ext4, on a device in memory. Each row ran once, unless it says otherwise. **No answer was wrong, and no write was lost.**

## Cores set apart

| Tried | Result |
|---|---|
| A start on 1, 2 and 3 cores, with gaps in the mask, and on 4 | Every thread stayed inside the mask. Only the 4 were divided. |
| A cpuset of 4 shrinks to the serving cores, then to the others, and grows again | All threads followed, and the division came back. |
| A start in a cpuset of 1, which grows to 4 | **16 of 21 threads stayed on the one core.** The node set its mask though it had nothing to divide, and the kernel remembers a mask that was asked for. |
| `taskset` to 2 of 4 cores while it runs | **Three threads went back to the other two** in the next burst, and nearly all at a change of role. The cores are read once. |

So a source node needs a restart after its cores change. More than four cores were not tried.

## Paced writeback

The kernel reports a failed write once, and the pacing may be the one that hears it. A preloaded library failed one such wait, and spoilt the bytes that it was for.

| File | Result |
|---|---|
| A volume, in either site; its checksums; staging | The shard stopped at its next sync, and `status` named the error. After a restart every byte was right. |
| The spool | Nothing was reported within 6 s: the spool ignores a failed sync, and relies on its checksums. All copies ended equal. |

## Spaced mirror runs

By reading, a rest delays only the sending: no answer leaves before a neighbour has the record, and the disk's progress ends the rest.
A host with a disk of 1 ms took 2,800 to 3,000 requests a second, another host was paused for a moment, and the first was then lost with its disk.
Both times its heir had every answered write. No counter shows a rest, so that it rested follows only from those rates.

## A restore while cuts go on (G10)

Two lost hosts shared a database. One was left behind, and the other stood in for, while the newest image stayed 0.6 s old on a slowed network.
The first `restore --yes` succeeded, in both of two runs. In the second, which was judged rightly, each database that went back was a prefix, the others lost nothing, and all copies ended equal.

## Fixes from 493d7fa

| Fix | Tried | Result |
|---|---|---|
| The link's silence | It drops large packets for 9 s | `status` named the MTU. The lag was normal 7 s after the mending. |
| The starved copy | A standby node has 1% of a core for 21 s | The lag reached 0.7 s. |
| Far hosts | One sends 30 ms late for 36 s | The lag reached 0.8 s. |
| The history's turns | Drills at the points that were listed after those three faults | Each was a prefix, and no later than its time. |
| `attach --even-if-mixed` | A promoted node fails as a carry-back ends, 5 runs | Four databases were mixed, and each needed the option. The other eleven were all old or all new. |
| A rejoin beside a dead promoted node | | It ended, and needed no option. |
| `rejoin --without-node`, on 4bf61a6 | The newest image is promoted, and a node with a withheld database dies afterwards | **Refused, with the advice to use that very option**, 5 s after the death. The rejoin ended once the node was back. It was not traced, nor tried after a longer wait. |

## The tester's own mistakes

The first runs of two attacks raised alarms. One read the volumes while a client still wrote. The other expected a database to keep its writes, though the restore's plan said that it goes back.
Both were mended, and passed on the same seed.
