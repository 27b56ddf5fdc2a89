# L3: blank volumes were served as new, though the standby recorded a cut of them

**Found by** the simulator (seed 4204165, on 493d7fa), and then shown on real processes.

**How it showed.** The source's disk and etcd were empty, and so was every standby copy. Clients read zeroes under the old names, and status listed no problem.

**Cause.** A shard was new if every copy said that it had nothing. A copy that had lost everything said the same, though its site's record named a committed cut of the shard.

**Fix.** A copy also says whether its site has committed a cut of the shard. Then the shard is neither new nor a newcomer: it waits, and says why.
A copy that has nothing and has not heard its site's record gives no answer yet.

**Tests.** `OldSourceDisk.AnEmptyDiskIsNotNewIfTheStandbysEtcdRecordsACutOfIt` and `…NorIfTheStandbysCopyRestartsWithoutItsEtcd`.

**Not chosen.** Calling such a copy silent. A sound source would then wait up to 5 s at each start while a copy is refilled, and could not name the cause.

**Cost.** If etcd and every standby copy are lost, the shard's own disk waits for `trust-this-disk` too: nobody can tell it from an old one.

**Left.** The record does not tell a detached shard from a new one.
