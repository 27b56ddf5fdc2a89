# qemu's writes failed in a node's restart (N40)

**Found by** the tester of clients, on 5491986c.

**How it showed.** A node that was stopped during a reload or a rollback failed over a hundred writes with `ESHUTDOWN`. And with `reconnect-delay=13`,
a restart of under 9 s gave `EIO`.

**Cause.** A stopping node closed its connections once, and went on accepting while it waited for a paused shard. qemu came back at once, and the real stop then
failed its requests. Only the kernel's names were refused. The second fault was the manual's: qemu doubles its pause between attempts, up to 16 s. They came at 0, 1, 3, 7, 15, 31 and 47 s.

**Fix.** `Desk::open` refuses every client once the node is stopping. The manual asks for a margin of 20 s. No process of the node runs during
that pause, so the product cannot shorten it.

**Test.** `test_qemu_rides_through_a_restart_during_a_reload`.
