# R4d: a restore with one copy silent may take an older image

**How it showed.** By reading, and then in the simulator, in two ways. With another host left behind earlier, a copy that had been
away still had the whole image, and passed. And a copy that had restarted without etcd was in step with its own old record.

**Cause.** Nothing said which commit last covered a shard that is left behind, and the plan took a copy's word for the committed cut.

**Fix.** The record keeps that number for each shard left behind. The command reads the record from the standby's nodes, and counts it
only if one is in touch with a leader that has etcd. With a copy silent, a plan that loses writes needs the other to have reached
that cut. It also refuses, where it would have withheld a database, if the silent copy may have kept the matching cut. That last refusal has no test.

**Tests.** `LeftBehind.ARestoreTakesNoOlder…` and `LeftBehind.ARestoreDoesNotTrust…` failed with the old rule put back.
`LeftBehind.OneCopyWithTheShardsLastCutWillDo` shows that one dead standby node does not stop the usual restore.

**Cost.** One field in the record. Without it, as for a detached shard, both copies must answer. Each plan takes one more round, up to 1 s
if a node hangs. A restore that loses writes is refused while one copy is silent and the standby's etcd is down.
