# Steps of the applier end in time

## The problem

[The pipeline](pipeline.md) made batches of 16 to 24 MiB, for a disk that takes 97,000 pages a second. On one that takes 400, a step lasted 10 s, and three
were scheduled ahead. [The watch for hangs](../bugs/busy-volumes-passed-for-a-hung-disk.md), [a new channel](../bugs/new-channel-waited-for-the-volumes.md) and
[an heir](../bugs/heir-waited-for-its-volumes.md) all waited for that.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Batches of 4 MiB again | That is still 2.5 s there and 10 s on one hard disk, and costs a fast disk much of its rate. |
| Size each batch by the time of the last | The cache makes early steps quick, so the first that goes past it is as long as ever. A fast log volume misleads it in the same way. |
| Only count progress inside a step | It ends the false hang, but a handover and each job still wait for 10 s. |
| **Write in rounds, and stop at a deadline** | It needs no guess. A half-written batch is a state that a full disk could always leave. |

Each volume begins with 32 writes, and sizes its next round to take 0.1 s. No round begins after 0.3 s, or after twice the time that the intents
took to sync: a disk whose syncs are slow would otherwise spend its time on those. The next step plans the rest afresh, since a checkpoint or a repair may have come between.

A batch that took over two steps makes the next ones shorter, so that the journal gets its room back in small parts. Time alone never does, for the same reason.

## The simulator

A job there runs at one instant, so it could not see a deadline pass. Now `Timing::volume_write` costs time for each write that reaches a volume's device, and
the job's clock shows it. Two machines in five have such volumes in a random run.
