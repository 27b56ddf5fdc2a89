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

## Figures

Single runs on 4 cores of a shared machine, 35 ms apart, with small volumes that fit in memory. Each pause includes finding the new URI.
No answered write was lost in any.

| Run | Disk | Pause | Greatest lag | Other hosts |
|---|---|---|---|---|
| `bench handover --rate 3000`: a move, and the move home | Shared | 1.56 s each | 0.7 s | No failed write; slowest 110 and 71 ms |
| The same: the host is lost | Shared | 17.1 s | 0.5 s | No failed write; slowest 125 ms |
| `bench handover --rate 1500`: a move, the move home, the loss | tmpfs | 1.1, 1.3 and 16.9 s | 0.7 s | No failed write; slowest 14, 19 and 48 ms, and 46 ms with no handover |
| Four hosts drained, stopped for 3 s and refilled in turn, at 1,000 writes/s | tmpfs | 1.4 to 1.7 s | 1.2 s | |
| The same | Shared, and saturated by other work | 2.2 to 13.2 s | 8.6 s | |

In the rolling runs, two hosts also held a sparse volume of 2 TiB with 268 MB of data. Each node wrote 12 to 29 MB between its start and getting its shards back.

## Wrong guesses

- **`exports` needs no change.** It waited 10 s for a frozen node, even one whose shards had moved, and so did every client that looked for them.
- **One deadline for all obstacles.** A node that starts on an empty disk passes three, which could use up the 10 s between them. Each now has its own.
- **A test may move at any time.** On a saturated disk etcd did not answer, and `move` rightly refused. The system tests now wait for
  `can_hand_over`, and the simulated ones move at once.
- **Waiting is enough.** With three of these labs on one disk that other work kept busy, etcd timed out for a minute on end, and some test failed in four runs
  of six. Each failure was a handover that waited or was refused. These labs now live in memory, and `test_mail_follows.py` and the benchmark stay on the disk.
