# Receipts: a host with no mirrors does not answer alone

## The problem

A shard with no mirrors told two peers of each sync, and waited for nobody. So a host that was cut off went on answering. Those writes were lost if it was then
[replaced](../bugs/replaced-host-answers.md) (N5), [removed](../bugs/removed-host-serves-on.md) (N6) or [reset to a snapshot](../bugs/w29-disk-from-the-last-moment.md) (K10).
That needs no special setting: a site of two nodes has no mirrors, and any shard loses them in a long backlog or when its volumes change.

No write may wait for a round trip across the link, and one failed machine must not stop the others.

## Options

Only the chosen ones were built.

| Option | Outcome |
|---|---|
| A lease of 3 s for every unmirrored shard | It costs an answer nothing, and ends N5 and N6. But a host that is cut off answers for 3 s more, and a reset loses those writes. |
| A peer's receipt for each answer | Chosen. The note already left with each sync. |
| Send the note with the write, before its flush | The round trip would hide behind both flushes. But after a power cut the peer would know a position that a sound disk lacks, and call that disk old. The note leaves once the journal is durable, and its round trip runs beside the second flush. |
| With no peer in reach: etcd's receipt for each answer | Chosen. It costs a swap in etcd for each batch of writes, but only while both peers fail. |
| The same for a site's only node | Every write would wait for etcd's disk for good. It holds a lease from etcd. |
| With no peer and no etcd: wait | In a site of two nodes, one machine can be both. The standby grants a lease, renewed beside the writes. |
| Count etcd only if it is on another machine | A promoted site of two nodes, with etcd on one, would stop when the other reboots. So etcd always counts, and the manual names the case. |
| Revoke by the run's id | The command cannot know it if etcd has gone back, and each witness would keep a list. |
| Revoke by a note of the position at which the restored shard goes on | Chosen. No old disk holds it, every later one does, and witnesses already refuse a disk that lacks their note. |
| Revoke a removed shard in the same way | Its disk would count as lost if the shard returned. Witnesses go by their config, and a node that reaches none reads the config in etcd. |

## The rule

`src/cluster/notes/receipts.h` has the table. Three details:

- An etcd that went back has forgotten the revocation. So after its lease has run out, a shard first gives its peers and the standby 0.5 s to object.
- `confirm` counts only if the lease had run out when it came, and only until the next receipt. An earlier one must not cover a host that is cut off later.
- A shard that has just been promoted goes by that order until its first receipt, since it may have no etcd.

## Cost

One local round trip for each unmirrored read, and one beside the second flush of each write. Peers now wake for each note, where they used to read them every 100 ms.
A sole peer that hangs costs one pause of 0.1 to 0.15 s, and the loss of etcd with it one of 0.5 s and a new channel across the link. Mirrored shards send one more note a second.
A restore onto another machine takes at least 4 s.

## What is left

[The manual](../../docs/limits.md#a-host-on-its-own) has the cases. A disk that was reset equals one that lost power earlier, so whatever is answered under a lease or on the operator's word
can go unnoticed. Only a round trip for each answer would end that, and it would cross the link.

A revocation is as durable as its witnesses. A host that reaches only a witness whose disk went back, or only an etcd that did, answers until the restored shard has told that witness of itself.
