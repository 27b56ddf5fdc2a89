# R4m: a host that ships slower than it writes held every database back

**Found by** the redesign's notes. Each cut that it brought counted as progress, however late.

**Fix.** Only the source can tell its own slowness from the link's. A shard that is 5 s behind, works nine tenths of the time and
gains no ground says so in its batches (`ship/slowness.h`). The standby leaves it behind, and `status` names it. If it is starved and
mirrored, it then steps aside, and the whole image goes on too. A shard whose cuts bring no commit for 10 s is left behind as well:
a starved leader went on shipping cuts of its own old term for 22 s.

**Tests.** `Stragglers.*`, in the simulator and in `site`.

**Cost.** A field in batches and offers. A sound host whose burst outruns its own processor is left behind until it has drained.

**Left.** The whole image needs that host's writes, so it can keep up only if the host's writes are slowed or stopped. By what the node
can measure, it is no different from a sound host in a burst, whose writes must not wait. Neighbours could ship a live shard from their
tails, which was not begun.

These were weighed once more, by reading, and none was built:

| Way | Why not |
|---|---|
| Give the sender more of the processor | Its thread already has a full share, and falls to zstd's lightest level. Only the simulator's own delay would have gone. |
| Slow the host's writes to what it ships | The signal is the same for a sound host in a burst that its disk or one core bounds. And it comes after 5 to 10 s: a host that ships a third of what it writes is by then 20 s from caught up. |
| Step aside, though not starved | It stops all the host's writes for seconds, again and again, on that same signal. |
| A neighbour ships from its tail while the host serves | It harms no write, and is the one to build. It needs a stand-in that takes the owner's cuts and reports back what was delivered. |

## The verdict came and went

A slow shard's backlog shrinks whenever it folds by reference, so for 5 s in every 14 it was not called slow. `Stragglers.AHostThatShipsSlowerThanItWritesIsOne`
showed it once its timing moved. The backlog must now shrink in two periods in a row to end the verdict.

## The whole image (K48)

**Cause.** The first row of the table above was no longer true. At a source, background threads keep to three eighths of the cores and never
preempt, and each cut is a job of its own. So whatever fills those cores slows the shipping and not the writes, and the node does not count as starved.

**Fix.** On the verdict, the sender's jobs move to a thread with the priority and the cores of requests (`ship/haste.h`). A lack of processor time then slows
writes and shipping alike, and a mirrored host that is starved steps aside as before. It goes back once empty background jobs have been prompt for 30 s. `status` says so meanwhile.

**Tests.** `Stragglers.AHostThatShipsSlowerThanItWritesHoldsNoImageBack`, which was a known bug's, and `.AHostShipsInTheBackgroundAgainOnceThatIsPrompt`.

**Cost.** For at least 30 s after a verdict, one more thread for each such shard competes with requests.

**Left.** By reading, a host can still outrun its shipping if it writes more than one unhindered core compresses at the lightest level, or if its disk reads a backlog slower
than it takes writes. The only cures are to slow its writes or to ship from a neighbour's tail.
`AHostThatShipsSlowlyAtAnyPriorityHoldsNoImageBack`, a known bug's, shows it with jobs of 300 ms at either priority: 426 of 450 writes were answered, and the lag reached 42 s in 45.

**Passing over cuts.** In that test each cut costs a job. `TM_SKIP` in `experiments/lag/switches.patch` lets a late shard end a batch at the roundest of the cuts within reach, as other
late ones would. The host was then left behind after 18 s in place of 9, and the lag reached 34 s in place of 42. What held it then was not traced.
It would also keep a starved host just short of the 5 s after which it is hurried. It is not in the product.
