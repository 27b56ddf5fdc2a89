# After a restore onto a new machine, the old machine still answered

**Found by** the tester of the operator's tools, on real processes.

**Showed:** a source host hung or was cut off, and was replaced and restored as the manual says. The old host then answered reads with
the old data. Without mirrors it answered writes too, which were lost.

**Cause:** a shard had a lease only with `source_copies = 2`, as if only a handover could give it to another machine. By reading, an old
host that woke also took the new host's key for the leader's work, took it back, and answered until it next read its note in etcd.

**Fix:**

- Every mirrored shard answers only under a lease. So a reload to `source_copies = 1` no longer ends one either.
- A shard that finds another run in its key never replaces that value. It ends its clients, and its disk is judged as at any start.
  A restore puts a new run there before it changes a volume.
- With no seal there is no lease. Each run therefore notes its address and machine in etcd. If the lost shard's node has others, `restore`
  refuses until `--without-old-host` says that the old one is off. With the same two, the old process has ended, and nothing is asked.
  If the note is of 0.2.0 or etcd has lost it, the plan says that any other machine must be off, and `--yes` vouches for that.

**Rejected:** calling such a disk lost at once. A late swap of the node's own last run looks the same.

**Cost:** with one source copy too, reads now wait while a host reaches neither a mirror nor etcd.

**Tests:** `Lease.IsNeededWithNoLocalCopyToo`, which replaces the half of a test that asserted the fault, and `OldHost.*`.

## With no mirrors (N5)

The operator's word was all that stopped such a host, and the simulator's operator always switched it off, so no seed showed that.
It now answers only on [receipts](../decisions/receipts.md), and `restore` revokes its run. The word is needed only if a witness is silent.

**Tests:** `OldHost.WithNoSealItAnswersNothingAfterTheRestoreWhomeverItReaches`, and seeds `--with replace-living-host`. `Lease.IsNeededWithoutMirrorsToo`
replaces a test that asserted the fault.
