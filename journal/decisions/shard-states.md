# A shard's life, and the judge of its disk

## The problem

`node::Shard` had 1,598 lines in seven files, and 38 members. Its state was the product of five role
pointers and many flags, and in four places it told states apart by comparing an error message with a
stored one. Seven detectors asked whether a disk was old, each with a verdict of its own. Three faults
sat in the gaps between them:

| Fault | The gap |
|---|---|
| A site that went back to a snapshot answered 1,388 writes with the link up | The standby was asked only if etcd did not know the shard. |
| A seal from a snapshot of etcd let cuts pass without answered writes | Only running nodes remembered a key's serial. The peers had saved the truth, but only a starting disk asked them. |
| The same could follow from one stale read | A seal was checked by a plain read, which Debian's etcd can answer from the past. |

## Merged

| Was | Is |
|---|---|
| Role pointers, flags and messages | One `std::variant` of roles, a `StopReason`, and a pure `next_role()` |
| The verdicts of the clearance, the etcd witness, the note lines, the hearing, the homecoming and the sender | One pure `judge()`. The others only report what they have heard. |
| The services `notes` and `testimony/SHARD`, and a survey of two peers for their epoch | One service, `notes`, on every node of both sites, and one client, `NoteClient` |
| Two loops that read the key `shards/SHARD` | One, `EtcdNote` |
| Each key's own read, swap and retry | `wire::Register<T>` |

A restore used to fail, and ask for a second run, if the shard's key moved under it or someone knew of
writes past its plan. It now plans again. It also lifts a revocation that release 0.1.0 left behind
when an owner died before naming an heir; nothing makes new ones, since heirs are gone.

Without its tests, `node/` went from 5,056 lines to about 3,730. But some 2,040 lines are now in `source/` and
`standby/`, so the three folders together have grown by about 700. That includes the group's config, the
second copies, the safe rejoin and the two images. Splitting a class into roles costs headers.

A second search for things to delete found only small ones: the held answers, an order and two messages that
the group's config had replaced, and one of two judges of starvation. The standby's called a copy starved
after one timer that was 120 ms late. It now counts stalls as the source does, so one pause moves no stream.

## Opening a store off the loop

Opening a store replays its journal and syncs several times, and closing one joined its workers. Both
ran on the loop, so one shard's restore or retry froze the node's others. Recovery now runs on a worker.
For closing, a destructor that does not wait would leave jobs pointing at freed parts. So
`env::WorkerGroup` halts a store's workers and says when the last job has ended; the join is then instant.

This opened a window that blocking had hidden: a vote was answered while a copy was being reopened, and
`promote` found no node with the cut. Every answer of a standby then waited up to 0.3 s for that.
On a busy machine an opening takes longer, and status said "not promotable" for up to 0.9 s.

| Option | Why not, or why |
|---|---|
| Wait longer | A command gives a node one second. |
| The two copies take turns | Without a lock their turns can still meet, the source's hello reopens them too, and a site may have one copy. |
| **A copy repeats what it last said, for up to 5 s** | Chosen, and the wait went. Its cuts are durable, and a promotion's last step waits for the opening. |

Still on the loop: the opening at a node's start, when nothing serves and the record of every disk is
needed before any role; removing a shard from the config; and a role's own files and workers, such as
the backlog's change log.

## What had to stay

- **Two keys for each shard.** The review proposed one. `shards/` is rewritten up to ten times a second,
  and nothing waits for that. `mirrors/` changes rarely, and every answer depends on it: while a swap is
  in doubt the node answers only what both values allow, each new serial is reported to the leader, and a
  takeover must win a swap. One key would put the first key's rate under the second one's rules. This
  was judged by reading, not built.
- **The file `notes`.** The review proposed a tail without payload. A tail is lost with a reboot, and the
  seal from a snapshot needs a witness that outlasts a power cut of the whole site.
- **The check at each connection to the standby.** A shard that started without the standby meets it
  only there.
- **`heirs`, `ceded_epoch` and the lifting of a revocation.** Nothing writes them, but 0.1.0 stored them.
- **The homecoming.** It fetches records, which is more than judging.
- **Seven bare swaps.** The election's key holds a name and no message, and it reads too often to go
  through the log. The warden reads every key at once. Promotion, switchover and the group's config
  each swap once, and then begin a whole round again or tell the operator.

## Wrong guesses

Each was caught by reading, unless a test is named.

- **Ask the standby, and refuse a disk that lacks its position.** A stand-in ships records that a power
  cut took from the node's own journal, so a sound disk can be behind the standby. The answers are
  therefore taken first, then the neighbours' records are fetched, and then the answers are weighed
  again, before the seal is broken.
- **Ask the peers before standing in, and that is all.** They saved a note within a second, in place.
  A node that unsealed, answered and lost power with its site left no trace. Now the first note of a
  run is saved before the first answer, and the file is replaced by a rename.
- **A stand-in needs both peers.** Then losing three adjacent nodes stalls the recovery point. The
  next guess also let a peer or a leader do that had seen the shard serve, and a test that kills three
  leaders in turn still stalled. Now any node will do that was running when the seal was made.
- **Check a seal by writing it again.** Each write moves the revision, so the returning node's own swap
  could lose forty times a second. A transaction that deletes an absent key goes through etcd's log as
  well, and moves nothing. On etcd 3.4.23 the raft index rises by one, and the revision stays.
- **Only the seal rests on a read.** So does the guard: a stale `ALONE` would let it answer without the
  mirrors that the key names. Every `Register` reads through the log.

## With etcd going back in the default sweep

1,500 seeds with that strike four times as likely gave no wrong answer. They showed two more things.
A long-running observer remembered members that the source had forgotten, and called a sound shard
detached for ever; it now takes them from the nodes. And etcd can forget a seal whose stand-in has
shipped records that a power cut took from the node.

Three failures were left from those sweeps. The binaries had been kept, so their logs could be read.

| Seeds | Cause | Fix |
|---|---|---|
| 20217, 20940 | etcd was emptied and nothing had crossed, so an empty disk passed as new. One lost a write. In the other, the right disk came back and was then the old one. | A disk that passes as new leaves its first position with the standby's nodes, before etcd hears of it. It needs the standby at that moment anyway. |
| 20758 | A failed sync, a takeover, and etcd forgot the seal. The neighbours saw a key without their tails and dropped them. | A fenced tail is saved with its key, and outlasts any key that is not later. The peers name it in their testimony. |
| 234 | The status took the lag from any copy of a shard, but the cut from the one that ranked first. | Both come from all copies. |

For the forgotten seal we also thought of fetching the missing records from the standby, which may have
applied them, and of asking every node at each start, which would make each start wait for any dead one.

## What is left

A node that unseals while cut off from both peers and the leader is known only to etcd. If it then dies
and etcd goes back before anyone has read the key, nobody is left who could tell.
