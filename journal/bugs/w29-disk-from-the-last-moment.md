# W29: an unmirrored source disk from the last moment passes as current (narrowed, and now a limit)

**How it showed.** A copy of the disk lacked only writes that no peer had heard of yet, which was the last 5 ms. The node served
without them.

**Cause.** A shard told its peers at most every 5 ms. The first argument said that closing the gap means waiting for them, which is
a mirror. It does not: the note need only leave before the answer does.

**Fix.** An unmirrored shard sends its position to both peers with each sync, before the answers. Nothing waits.

**Test.** `OldSourceDisk.ACopyThatLacksOnlyTheLastAnsweredWriteDoesNotPass`.

**Not chosen.** Waiting for a receipt. P4 makes that wait end without one, so it would add a round trip and cover nothing more.

**Cost.** Two small messages for each sync of an unmirrored shard, where there were at most 400 a second. What that does to latency and
processor time was not measured: the machine had a load of over 200.

`--with restore-fresh-source-disk` loses a write in 5 of 300 seeds, where the manual had 12. Three have a source of one node, and in two the only
peer had just been down.

**What is left, and why.** Writes that no peer got, or that the peers had not saved when they too lost power. Such a disk is, byte for
byte, one that lost power before those writes, and everything else in the group is as it would be then. That disk must serve, so
this one does. The two differ only if an answer waits until another machine has saved something, and P4 forbids a write to depend on
another host or the link. It is an assumption of P1 in docs/guarantees.md.
