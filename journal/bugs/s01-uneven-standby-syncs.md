# S1: uneven syncs at the standby choked the link

**Found by** the study of tests that fail now and then. With syncs of 0 to 0.1 s, a backlog of 3 s never drained.

**Cause.** The pacer timed each batch to its durable ack. A sync that was later than the best one passed for a
queue on the link, and the whole group's window fell to 256 KiB. The batches that waited for the disk used that up.

**Fix.** The standby sends a receipt when a batch is in its journal. The pacer's window and round trip end there.
The finding's idea, an ack that says how long the standby held the batch, was not built: the window would then
have had to guess at the disk too. A batch that waits for room in the journal gets no receipt, so a lost channel
resends no more than before.

**Test.** `UnevenStandbyDisks.DoNotPassForAQueueOnTheLink` took 2.4 s without the fix, against 1.5 s. Three earlier forms of it
did not show the bug: it needs a load that shrinks the window first, and an outage that closes the channels.

The case lost 0 s in one run. In another, at a load average over 100, it lost 20 s, and the standby's syncs stood still for seconds.

**Cost.** One more small message for each batch. Shipping's version 3 is unreleased, and keeps its number.

## Syncs that stand still for seconds (K54)

In the simulator both standby disks stalled again and again, and worked for a short spell in between. A commit needs several disk jobs in a row, so short spells add the stalls up.

| Each stall, up to | Each spell, up to | Greatest lag in a minute |
|---|---|---|
| 3 s | 200 ms | 3 s |
| 3 s | 20 ms | 10 s |
| 5 s | 20 ms | 18 s |
| 3 s | 2 ms | 42 s |

We took that for the cause of the 20 s, and thought that only fewer syncs in a commit would help. **The fault was the test's.** A fake disk looks at its delay every 20 ms,
so it missed twelve of thirteen spells of 2 ms, and each job took about 20 s. No product could meet the promise on such disks.

`ComingAndGoing.StandbyDisksThatStallOften…` now gives each spell exactly one job in a row, which is the least that a disk can do when it works at all.
The product is unchanged, and the lag stays under 15 s, where the limit was 30. The 20 s on real processes remain unexplained.
