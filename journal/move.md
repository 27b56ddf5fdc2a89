# Moving a shard: names, engines and the proxy

[The handover](handover.md) changes who owns a shard. This is what makes the mail follow.

## Names for a database that spans hosts

A database's log moves, and its data volume stays on another host. The old engine may still run, and write old pages there.

| Option | Outcome |
|---|---|
| Derive each name from the owners' numbers in the epoch | Needs no message and no stored state. But the numbers begin again in each epoch, so a switchover would bring an old name back, and a reload that changes a database's shards would rename it. Not built. |
| The new owner unseals only when the other hosts have answered | Two shards of one lost rack would wait for each other, and a host that stays away would keep all the shard's other databases down. Not built. |
| Each partner stores a new life. The new owner unseals, but refuses that database's volumes until they all have. | Chosen. To a client it is the same order of events. |

A partner that was away may answer the old engine until it hears. Those pages follow only log records from before the seal, and no new
engine can have started. What the new owner still awaits is stored, so neither side's restart changes anything. A new life is a change of
terms, so the partner is without mirrors until the standby has heard of it.

## The command

It holds no state: the nodes finish or call off a handover, and the engines stay stopped only while its channels are open.
It waits for readiness both before and after it stops the engines, since PostgreSQL's last checkpoint is itself a backlog.
It does not stop an engine that has already lost a volume, which would hang until systemd's timeouts.

A fixed timeout would be wrong both for a full disk, which should be refused at once, and for a seed of hours. So it waits while something catches up.

## The proxy

Devices wait for a dead node without a time limit, so on a host that has lost only its node or its disks, Dovecot runs on and greets.
A check of IMAP alone would then see two live servers. `/serves/DATABASE` gives the node's word. It takes no look at the site, since
a proxy asks for every database every second.

## The load

It used to look for a volume elsewhere only if the connection was down or silent. A renamed volume gives errors on a live one, so now any
failed write counts. `outages` gives each host's failed writes and its longest time without one answered.
