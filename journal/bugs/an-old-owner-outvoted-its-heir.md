# After a restore of etcd, an old owner and the third voter outvoted the heir (N193, U6)

**Who found it.** A review of the vote. It was [left open](holes-beside-the-vote.md) for the sake of availability, and the audit of the open bugs challenged that.

**How it showed.** A shard was handed over, its heir went down, and etcd was put back. The old owner served without the heir's writes, if the third voter knew nothing either:
because `confirm` had stood in for it (N193), or because a disk was put back too (U6).

**Cause.** Any two voters decided a claim, but only the heir is sure to know of a handover.

**Fix.** After a break of etcd, an owner that may not answer proposes itself only once its local copy has promised, or the operator vouches for etcd.
An owner that has never claimed the shard can have no heir, and is excused: a handover's vote now says so, and an upgrade's first vote shows it.

**Cost.** If a power cut restarts etcd and one host stays dead, `confirm --trust-etcd` was already needed for that host's databases and the whole image.
Now the databases whose local copy it has wait for the same command. [No other witness will do](../decisions/what-a-restarted-site-may-believe.md).

**What is left.** With this rule added, the model still fails if etcd and a disk are both put back *amid* a vote: after the old owner and the third have decided a handover
of which the heir has yet to hear, or between the local copy's promise and a paused owner's proposal. To end those, both kinds of vote must wait for that copy's acceptance, which is not built.

**Tests.** `ForgottenHandover.OneThatWasDecidedOnOneVoteOutlastsABackupOfEtcd`, `AThirdWhoseDiskWasPutBackToo…`, and `Voters.AfterAPowerCut…` and `AnHeirThatHasYetToClaim…`.
