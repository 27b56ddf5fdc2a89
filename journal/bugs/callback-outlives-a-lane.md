# A source node died of a use after free when it dropped a mirror (N281, probably N206)

**Found by** the tester who checked the record of clients' requests, on real processes.

**How it showed.** A starved host that took writes of over 40 KiB was gone, with no line in its log. `dmesg` had a segmentation fault in `LaneStream::read_answers`.

**Cause.** A socket cancels its callbacks when it is destroyed, and the lane relied on that. But the socket was shared: a job that was sending held it, so that its descriptor stayed open.
The next answer then called into the lane that had been freed.

**Fix.** A socket has one owner. A connection gives it to its lane, and a job holds only the descriptor (`Socket::keep_open`). No watch or timer is shared anywhere now.
Workers that are shared are the other way for a callback to outlive its owner. Each of their 13 users was read: every `done` is guarded, or owns what it uses.

Guarding the two callbacks would have ended this crash too, but left the next one possible.

A node that dies of a signal now writes its stack first. Abseil's handler was not taken, since it follows frame pointers, which the build omits, and prints no offsets for a stripped program.

**Cost.** One allocation for each socket.

**Tests.** `Lanes.ACallerThatEndsWhileAJobSendsTakesNoMoreAnswers`, which needs a memory checker to fail, and `test_a_node_that_dies_of_a_signal_logs_its_stack`.
