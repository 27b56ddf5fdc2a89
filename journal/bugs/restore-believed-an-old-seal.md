# A restore called itself lossless by a seal from a backup of etcd (N356)

**Found** in the simulator, by the fixer of a scenario that a change of timing had broken. It has not been shown on real processes.

**How it showed.** A shard was stopped and sealed, and etcd was backed up. After a power cut the owner served alone, on `confirm --trust-etcd` and with the link down, and answered a write.
Its disk was lost, and etcd was put back. `restore` planned no loss, asked for no consent, and left that write out.

**Cause.** A stand-in doubts a seal after a break of etcd, and ships nothing more by it. But `judge_loss` looked at that doubt only while the image fell short of the seal. By reading, 0.3.0 does the same.
The [cuts in the tails](../decisions/cuts-in-tails.md) added a second way for an image to reach a doubted seal.

**Fix.** A seal that awaits the operator's word makes no plan lossless. The plan names `confirm --trust-etcd`, and after that it is.

**Test.** `OldSeal.FromABackupOfEtcdMakesNoRestoreLossless`.

**Cost.** After most of etcd has restarted, a restore needs that word, or consent to a loss. The fix relies on the stand-in having told of its doubt by then. No tester has tried it.
