# Restoring a lost source disk

## The problem

A rebuilt store has a new journal. Its positions mean nothing against the lost one's, yet much
compares positions within an epoch: the sender's check for a lost disk, the resume plan, the relay
between the standby's copies, its list of recent changes, the homecoming, the witness, and the
layout of volumes.

## Options

| Option | Outcome |
|---|---|
| A count of restores in every `Progress`, with positions compared only at equal counts | The first plan. Not built: each of those seven places needs a new case, the layout's positions too, and one that is missed gives a wrong image. |
| A new epoch for each restore | Not built: it deposes the other site and cuts off the clients of every host. |
| The rebuilt store takes over the lost history | Chosen. Positions never fall, so the comparisons stay as they are. |

With nothing lost, the store goes on exactly at the seal. To the rest of the program the node has
simply come back: it unseals by itself, and nothing is compared. With writes lost, it goes on a whole
"era" (2^48 bytes) later. The standby then holds less than the chain's base, which already meant
"compare by checksums".

Two places did change. The store counts every position up to the graft as its own, since the copies
may hold positions of incarnations that nobody can list any more. And the list of recent changes
starts again when the era changes: a small comparison fits one batch, which looks exact, so a partner
that had got further than the leading copy would have kept writes that were given up.

## Other decisions

- **The fence comes first.** The plan was to replace the shard's etcd key at the end. But if the
  lost disk turns up after a partner volume has gone back, it passes as current, and the next cut
  pairs its new log with old data. So the key gets the new position before any volume changes. That
  also ends a seal, whose stand-in would complete cuts in mid-restore.
- **The hold on partner volumes is durable.** At first it was in memory, on the guess that no cut
  completes while the lost shard is away, so a second run always finishes the job. A detach between
  two runs broke that: the second plan left the partner alone, which then refused clients for ever, or
  served half a restore if it restarted. The hold is now stored, the status names it, and a
  plan that cannot finish such a volume withholds it.
- **The hold is not the layout's withheld flag,** which would have needed no new state. The standby gets that
  flag at once, so a promotion during the restore would withhold a sound image, and a second run would not use it.
- **The standby knows which cuts hold half a restore.** With the hold in the source's state alone, a
  promotion withheld the partner only because its database had a detached shard. Once that shard had left
  the config, half a restore was served as whole. The hold is now a range of lsns in the layout, and a cut
  inside it lacks the volume, as one before the end of a first copy does. Shipping pauses while the range is opened,
  as for a growth, so no stand-in ships the restore's writes ahead of the layout. The standby takes such a layout
  without restarting its role, which would drop the views that the restore has pinned.
- **At first the command drove the copy.** The standby's views, checksums and reads exist for `verify`, and
  take an operator's certificate. A pull between nodes would have needed a second way in. The cost
  is that the data passes through the operator's machine.
  It also needed six views for each shard, since a view answers one request at a time.
- **Now the standby sends the view,** by the `CatchUp` that one copy already used for its partner and
  for salvage. The second way in turned out to be small: the operator still pins the view and begins
  the restore, and tells each end of the other. Restore's own comparison is gone. Running the shipping
  stream backwards was considered and not built: its sender needs an outbox, a chain and cuts, and a
  view has none. `verify` keeps its own scan, which goes down to 512 bytes and compares at the operator's.
  A second copy, for blocks that the first has lost, now costs a second comparison.

## What the tests notice

| Removed | The scenario that fails |
|---|---|
| Partner volumes go back too | `Lossy.ALogDoesNotGoBackWithoutItsData` |
| The fence | `Lossy.TheLostDiskCannotComeBackOnceAPartnerMayHaveGoneBack` |
| The era in the list of recent changes | `Lossy.ACopyThatGotFurtherAndWasAwayLosesTheWritesThatWereGivenUp` |

A wrong guess: a lab test expected the command to fail while the link was down. The lab's link lies
only between the nodes, so the restore went through. For the same reason the lab's speed (1.01 GB in
7.5, 7.5 and 7.7 s, at the default rate) says nothing about the link's round trip.

The rate did not hold for a shard's first 24 MiB, since all lanes scanned at once and then moved what they
had found. The lab test that interrupts a slow restore depended on a lane being late, and at 622b624 it
failed three times in three. Lanes now take turns to move.

A bug that the sweep of faults missed: a lost shard held its volumes like a partner, so if the command
ended while the store settled, the shard came back and refused every client. With the simulator's
fast disks that wait is too short to hit. It was found by reading, and has a scenario of its own.
