# Telling an old source disk from a current one

A source shard used to trust its disk unless etcd's once-a-second note, or later the standby,
contradicted it. [The docs](../../docs/contributing/failures.md) have today's rules. Seeds are those of build `3ee05cb`.

## What went wrong

| Case | Cause | Fix |
|---|---|---|
| Seed 57486 served without answered writes | A damaged journal stopped the shard 0.7 s after its last note, and the noting stopped with it. The copy was 2.5 s old, but lacked only that 0.7 s. | A shard that stops or is deposed notes its last position. |
| Seed 100755 did too | A deposed site's etcd and one disk both went back to epoch 1. Another node knew of epoch 2, but nobody asked it. | A starting shard asks two other nodes for their epoch. |
| Found by reading | A promotion served before it asked etcd. So did a copy of the disk from just before the promotion, put back at any later time. | It asks first, and waits 0.3 s at most. |
| Found by reading | An idle shard never wrote its note again into an emptied etcd. | It reads the note every ten intervals. |
| Seeds 2556 and 100944 stopped a sound disk | A neighbour was running on an empty disk, and saved the fenced tail there. The tail left when its own disk came back. The shard had lost unflushed writes that were under the seal. | A node that has found its disk wrong takes no tails. |
| Seed 68485 did too | The tail was on the neighbour's own disk, which was out. "I have no such tail" was taken as final, and saved as a verdict on the asker's disk. | It waits 10 s, says what is really missing, and tries again after a restart. |
| Disk and etcd lost together | No note was taken to mean a new shard. | Silence is no evidence. |

Seeds 2556, 68485 and 100944 were traced from their logs and the code. Scenarios then reproduced both causes.

A shard whose sealed records are gone from the site for good still stops. It cannot tell a power cut
from an old disk that lacks flushed writes, and the standby may have committed them. A restore
loses nothing there.

## Evidence that a shard is new

| Option | Verdict |
|---|---|
| A `--new` flag, as etcd has | No. It stays in the unit file, and is then there on the day that it does harm. |
| A marker made by `init` | No. Every first start would need a step on each host. |
| Always ask the standby | No. A restart would wait for the link, against P4. |
| The site's other nodes alone | Not for a first start: a site that lost everything looks the same. |
| Ask the standby only if etcd has no note; else other nodes' saved notes; else a file that is used up | Chosen. A first start of both sites needs nothing. |

A promoted disk is excused until etcd has noted it once. Otherwise a crash right after a promotion
would wait for the site that has just died. Adopted volumes are a first start like any other.
Without replication nothing is asked; the first replicated start then needs the standby.

## Narrowing the window of an unmirrored shard

Wrong guess: that each vouch already carries a position. It names only the cut. The leader is also
the wrong keeper, since it cannot speak for its own disk and would hear from every host. So a shard
tells the next two nodes, before the replies that a sync releases and at most every 5 ms.

Only durable positions are told. A written one would find more, but a failed sync loses written
records with no reboot, and a sound disk would be refused.

Seeds 1 to 600 with `--outside`:

| Kind | Failure | Before | After |
|---|---|---|---|
| `restore-fresh-source-disk` | Served without an answered write | 178 | 23 |
| | Committed content that the source had lost | 4 | 0 |
| | Stopped, with no wrong answer | 142 | 172 |
| `roll-back-source-etcd` | Served without an answered write | 7 | 1 |
| | Stopped, with no wrong answer | 2 | 1 |

A run ends at its first failure, so the first row hides cuts that would have been wrong. Of the 23,
13 lost a change that had been shown but not known durable, and 8 were in a site of one node; they
were not traced one by one. The run that was read among those that stop is the fault's own doing: the
copy lacked nothing, served and took writes, and the "right" disk that came back was then the old one.

With no outside fault, seeds 1 to 1,200 and 200,001 to 206,000 passed. Each new rule has a scenario
that fails without it.

Seed 219317, on a later build, ended with a refused disk. The copy was taken while the node was
stopping, so the write that should have made it old was never taken. It rightly served, and the disk
that was then put back lacked that run. The fault must wait for that write's answer.

One system test made a first start with the link down, and now gives the operator's word.

What the notes cost in CPU, and etcd's shorter interval in small groups, has not been measured.
