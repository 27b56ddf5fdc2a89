# A way back that destroys nothing

## The problem

Three trials on real processes of 0.1.0 lost data in the runbook's own failback.

| Trial | What happened |
|---|---|
| A disaster during the first copy of an adopted 64 MiB volume, then `salvage` and `rejoin` | 48 MiB existed nowhere. The salvage listed only what had been in the journal, and the rejoin put the partial volume over the customer's file. |
| The promoted site was lost during a rejoin | Neither site had an image, since the rejoin wrote in place. |
| `promote` with only the link down | The old source confirmed 100 of 100 FUA writes afterwards, though the command could reach it. |

## Setting aside

| Option | Why not, or why |
|---|---|
| `rejoin` runs `salvage` first | It needs the operator's machine to have room, and misses a node that is away then. Refusing to rejoin without every node would leave all databases unprotected for one dead host. |
| Keep all that the rejoin overwrites | Simple, but after days at the promoted site the lost writes are a small part of it, and it doubles the space. |
| **Each node keeps what its chain lists, before it answers the source. If it cannot list, it keeps what the applier is about to overwrite.** | It covers nodes that return later, and both ways use one write-once file. |

The first version watched the applier from the store's checkpoint. A reopened store replays the
shard's own last writes, so it kept what *they* had overwritten, and then refused to keep the writes
themselves. The default sweep found that within 60 seeds, once it checked the set-aside files.

## The old image

No new mechanism was needed. The rejoin's note becomes the copy's image, under a name that no cut has,
and the inbox stages over it as over any image. Promoting it is a promotion whose parent is that name.
An older image on surviving nodes is the same step with a real cut's name, so both share
`status/older_image`. Neither is taken without `--image`, since either loses more than `status` said.

Only images are offered, not cuts that a copy still has in its journal. Copies on one node take the
same records, so their images agree unless the node returned and had partly caught up.

## A partial volume over a whole one

| Option | Why not, or why |
|---|---|
| Refuse the rejoin | One database would keep 399 from being protected. |
| The standby drops what comes for a withheld volume | The sites would differ by design, and verify, attach and switchover would each need a case for it. |
| **Carry the database back first** | It is a restore's pull from the deposed image. The customer gets the whole database where it is served, and the rejoin stays ordinary. |

It is skipped for a database that was attached meanwhile, and after `promote --at`. The set-aside then
has all of a volume whose first copy had not crossed.

## A wrong belief: the rejoin used its list

A test that expected the set-aside files found none. In 0.1.0 the rejoin's own note moved the journal's
head, the chain took that for a checkpoint that had passed it, and it forgot its list. So every failback
compared all data by checksums. No test saw it, since the link carried about as much either way. The
chain is now opened at the position where the shard stopped serving, and tests assert the list was used.

## Fencing from the command

The other site is called from the start of `promote`, alongside its own steps, and only nodes that
answered are waited for. A dead site so costs at most about a second after the exports already take
writes, and nothing if its connections are refused. A lease from the standby would close the full
partition too, but would make writes depend on the link.
