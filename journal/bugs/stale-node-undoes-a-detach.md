# A stale standby node that refills etcd undoes a detach (N92)

**Found by** the tester of the fixes to promotions.

**How it showed.** A standby node was down through a detach, and later refilled an empty etcd. A plain `promote` then took its old whole image, in 2
of 2 runs. That image was consistent and its lag true, and `--image newest` had the later writes.

**Cause.** The leader refills etcd from its own disk, whose record still has the detached shard as a member.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_a_detach_outlasts_an_empty_etcd`, expected to fail.
