# R4n: after a restart, one bad sector in the journal's last sync stopped the shard

**Found by** the redesign's own notes.

**Cause.** A recovery or a truncation copies the log of syncs into the ring, and begins a new key. The old frames had the only parity.

**Fix.** An incarnation begins with an ordinary frame that has the parity of the ring's newest 4 MiB, and the bytes of its last sector.
If that frame is torn, recovery no longer writes the ring's last sector again, as that is then the only copy.

**Test.** `LastSyncOfSize.SurvivesAnyBadSectorOfWhatARecoveryOrATruncationCopied`.

**Cost.** A start or a truncation with records in the journal reads up to 4 MiB more, and makes one more durable write. No format changed.

**Limit.** As in a running store, older records have no parity. Nor have these between the superblock's write and that frame's.
