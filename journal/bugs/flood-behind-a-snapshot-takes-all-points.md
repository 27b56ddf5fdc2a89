# With a snapshot in place, one database's flood took every database's points

**Found by** the tester of backups, on 5491986c.

**How it showed.** One database was overwritten until the standby's disk was nearly full. A quiet one lost all its points, which took 208 kB. The snapshot was dropped afterwards anyway.

**Cause.** A snapshot ended only once no shard of the node had a point. The snapshot held the flood's blocks, so ending the flood's points freed nothing, and the others paid.

**Fix.** On a short disk, the databases with the smallest histories keep their points, as long as those together take less than half of what snapshots hold of one database.
That also holds within one shard. Always ending the snapshot first was rejected: where points can make the room, a snapshot is worth more.

**Cost.** A snapshot may end a little sooner.

**Test.** `SnapshotInAFlood.CostsOtherDatabasesNoPoint`.
