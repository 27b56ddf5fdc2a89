# S3: a host that died in an outage or a burst stalled the whole image

Neighbours keep a host's unshipped writes on their disks, up to 64 journals, so one that dies in a backlog is stood in for. The
case `host-lost-in-backlog` ends with a lag of 0.1 s.

**Found by** the promise check's `known-alone`, which restarts the host in the outage first. A host that only hung for 3 s, and was
taken over, was left just as exposed.

**Cause.** A node that came back replaced its key, and its neighbours dropped the old tails. New ones had to begin where the standby
was, in the present run, so they waited for the link.

**Fix.** The key keeps the old tails on a *trail* (`mirror/trail.h`), and new ones begin where those end. A stand-in ships through
all of them. Two things could give a wrong image, and each has a rule:

| Danger | Rule |
|---|---|
| An old tail has records that a power cut took, and the next run wrote others there. | `an-earlier-tail-ends-with-its-run` |
| The volumes changed, which only the shard's own node can tell the standby. | `no-trail-across-a-change` |

**Not built.** Copying the old tails into the new ones would keep the key as it was. But the host is alone until up to 16 GiB have
been copied, neighbours need the space twice, and meanwhile new records leave the journal.

**Tests.** `Trails.*` in `src/replication/mirror/tests`. Each of the three rules, turned off, fails one; without the last the image was wrong. The test of the power cut
first passed without its rule, and now reads the trail itself. A standby follows a stand-in into the next run only where that began (`Vouchers.*`).

**Cost.** A field in the key. Old tails stay on the neighbours' disks until the standby has passed their end, untrimmed. They are not
copied to a new neighbour, so they outlast restarts of both neighbours but the loss of only one disk.

## Where a host's last writes exist nowhere else

Other hosts' writes may depend on them, so no later cut of every shard can be right, and P1 makes the whole image stand still. The newest
goes on. `status` says "is not mirrored" beforehand, with the reason. Afterwards it names the host, and the ways out: start it, `restore`
or `detach`.

| The host died | Why nobody has its writes | Could anybody? | Test |
|---|---|---|---|
| With `mirrors = "off"`, or in a site too small | It has no neighbours. | No. | `Takeover.ADiskLostWhileAloneHoldsTheCommittedCut` |
| With a neighbour, which may have had the only full tail | Two machines held them, and both are gone. | Only if each write waited for both neighbours. | `MirrorRule.*/TheOnlyFullTailIsLost` |
| While cut off from both neighbours | It answered them by itself. | Only if its writes waited for other hosts, against P4. | `MirrorRule.*/AnswersAloneThenMirrors` shows its end |
| After its backlog passed the bound, or its neighbours' spare space | The tails were given up. | Only if some host's writes waited for space. | `Alone.WhileTheStandbyIsFarBehind`, `Trails.TheStatusSaysWhen…` |
| After both neighbours lost their tails in one backlog | The records have left the journal. Its volumes have only their sum. | By a third failure's worth of copies. | `Alone.UntilTheStandbyHasWhatWasLostWithBothNeighbours` |
| After it lost a neighbour while etcd was down | It [had its tails released](h16-stall-uses-up-a-neighbour.md). | Only if its writes waited for etcd. | `Mirrors.NoWriteWaitsForEtcdWhileOneNeighbourIsLeft` |
| Just after a start, before its key named new tails | It answered them by itself. | Only if each start waited for two neighbours. | None |
| During a first copy or a comparison | The standby lacks more than any records hold. | No. | None |
| After its volumes changed, and before the standby had that | It gave its mirrors up for the change. | Yes, if a stand-in could vouch for a layout. Not built. | `Trails.NoneLeadsAcross…` |
