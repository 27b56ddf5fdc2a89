# N145: `snapshot create` deleted a snapshot of the same name

**Found by** the promise check, on 7dbe6635.

**How it showed.** A snapshot of all databases was taken, and a shard removed. Within the hour, `create` with that name exited 0, and the first snapshot was gone.

**Cause.** A snapshot that some shard had never heard of passed for the remains of an interrupted `create`. A removed shard looks like that, and so does one that has lost both disks.

**Fix.** Completion is now stored, not guessed. Once every shard has the snapshot, the command confirms it on each copy, and only then reports it. A copy that misses this learns it
from the other. Only a snapshot that no copy has confirmed is replaced, and only while all of its copies answer. What earlier releases made counts as confirmed.
A repeated `create` confirms one that is whole, and `list` asks for that.

**Not chosen.** Passing over shards that the config lacks: that leaves the lost disks, and a shard that is added again. Never replacing any: an interrupted `create` could then not be repeated.

**Cost.** One more order and one more write of the list for each `create`. While a copy is silent, the remains of an interrupted one must be deleted by hand.

**Tests.** `LastingSnapshot.IsNotReplaced…` and `…ARepeatedCreationConfirmsOneThatIsWhole`.
