# G3: a host that stopped receiving gave up its mirrors

**How it showed.** Packets to one busy host were dropped. In about half of 15 tries the whole image stalled for as long as that lasted, and status
said that the host "was not mirrored".

**Cause.** After 250 ms without an answer from a neighbour it wrote `ALONE`. The request reached etcd, and the reply was lost. So it answered no
write, and nobody was allowed to take over.

**Fix.** A shard gives up mirrors only in the turn in which an answer from etcd arrives, so it first reads its key. A deaf host never gets that far.

**Cost.** One more round trip to etcd before writes go on alone.

**Test.** `DeafHost.KeepsItsMirrorsAndIsStoodInFor`, for a follower and the leader. The fake etcd gained a fault that loses only replies.
