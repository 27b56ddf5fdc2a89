# Second copies after a promotion

## The problem

In 0.1.0 a promoted site had one copy of all that it took. Its second copies stood at the promoted cut,
and a disk that was lost 35 s later took 100 of 100 FUA writes. The way out, succession, was a second
procedure beside `restore`, with its own service, its own way to revoke a disk and skip an era, and its
own rule for databases that span hosts.

## Options

| Option | Why not, or why |
|---|---|
| A second stream from the owner, beside the one to the other site | It would also cover a rejoin. But two outboxes cannot share one applier's limit, so it needs a new sender, a second record of changes, and a rule for which stream the mirrors trim by. |
| Second copies apply each cut as it comes, with no commit | After a loss they stand at different cuts, so every database that spans hosts is withheld. |
| **The second copies are the standby until the other site rejoins** | The sender, inbox, commit, mirrors, stand-in and restore are all the existing ones. Only where a shard ships changes, once in an epoch. |

The price was that the copies stood still during a rejoin, which can take hours. Switching back whenever
the link drops would restart the rejoin each time, since the chain follows one receiver.

## Through the rejoin

The first option was rejected for needing a second backlog, but a copy on the same network needs none.
`rejoin/tap` reads the journal from where the copy stands, as a stand-in reads a tail, and gives up if the
journal has passed that. Mirrors and stand-ins rest on it until the other site commits, so a mirrored shard
loses nothing in a rejoin either.

| Option | Why not |
|---|---|
| A second `Sender` with a flag | It resumes through the chain, delivers to it and is paced, so nearly every line would test the flag. |
| Pin the journal for the copy | A dead copy would stop writes. |
| Feed the copies for the whole epoch | No new field in the record, but twice the writes in the site for good. |

## What was deleted, and what stayed

Succession is gone: `admin/succession`, `node/succession`, the service, ceding, revoking, the heir's own
era and its withholding. A shard's owner is fixed for an epoch, and one command mends a lost disk. A
lost history is the same restore, with nothing to lose. A restore copies the shard, where an heir served
at once, so that step is slower.

`heirs` and `ceded_epoch` are still read, since 0.1.0 stored them. Eras stay, as restores use them. The
vote stays, since only it makes an epoch begin once without etcd.

## What we had not foreseen

- **The lost disk also holds other shards' second copies.** In a site of two nodes, it always holds the
  copy of a split database's other half. So that half's owner keeps a view of the last committed cut,
  taken only when commits stall, and the restore pulls from there.
- **That view was never readable under a light load.** Local commits must not reach the chain, which
  has to list all since the promotion, so nothing moved the applier up to the cut. The simulator's load
  hid it, and the first run on real processes hung. Taking the view now moves the applier.
- **A standby's commit rule would stop for one absent node.** A promotion with a node missing is common.
  Committing among whoever answers is wrong too: when the leader dies with a shard's owner, the new one
  may hear the others first and pass the last cut that the lost shard has. So a commit without some copy
  stays 8 cuts short of the newest, which costs 0.2 s of lag at the default period.
- With that margin, the rule that skips a cut which all hold but none commits fired at every cut, and
  nothing was committed. It now counts absent copies too.

## Seen on real processes

Under 500 writes a second, on a shared machine, with a node's disk wiped while it ran
(`tests/failover/test_second_copies.py`): with mirrors, the checker found every acknowledged write. Without, one
run's plan reported at most 82 ms lost, and four split databases went back whole.
