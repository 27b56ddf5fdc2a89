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

## After an outage (K10)

**Found by** the tester of known bugs. A lone host answered writes for 20 s while etcd and the link were down, and was reset to a snapshot. It served without them all.
So the gap is not a moment, but all the time since the host last reached another machine.

**Narrowed.** If the node's socket is outside its data folder, each shard notes its position beside it every second (`notes/host_note.h`). A disk that is behind that note waits
for the right disk or `trust-this-disk`. That catches a reset of the data disk alone. The socket's folder is the only other one that a node is known to be allowed to write.

**Not chosen.** Asking for the operator's word after every crash of an unmirrored host: each power cut would then keep its mail down. A virtual machine's generation id:
Linux tells programs only that it has changed, and only while they run.

**Left.** The default socket, which is in the data folder. A reset of the whole machine. The last second.

**Cost.** With such a socket, a small synced write each second for each shard that takes writes.

**Test.** `test_a_note_beside_the_socket_tells_an_old_disk_that_nobody_else_can`.

## The answer waits after all

The argument against a receipt was wrong. P4 forbids a write to fail for one other machine, and a shard has four or five witnesses, of which any one will do.
Each answer now waits for [a receipt](../decisions/receipts.md), which also says what is left.

**Tests:** `Receipts.*` and `tests/hosts/test_unmirrored.py`. The test of K10 as an open bug had a site's only node answer for 5 s with etcd and the link down, which it
no longer does. Two tests replace it: that this node waits, and that a node with a peer loses no answered write to a reset.
