# A host with a sick disk stalled the whole image

**Found by** the tester `core` (core-1, core-5, core-6), on 5fa821a. A disaster lost 47 to 52 s of every database.

| The fault | Cause | Fix | Test, in `SickDisk` |
|---|---|---|---|
| A volume's file system froze, or an idle host's disk hung, and it needed a new channel. Status said `serving`. | Only a journal sync under way counted as a hung disk. | While shipping waits for the disk, or the journal is full, an empty job probes the applier's thread. | `OneThatHangsWithNoSync…` |
| The journal filled behind a hung volume or a full disk, and status said `serving` (clients-2, clients-3). | The same. | A shard is not `serving` while its applier hangs or waits for space, and its journal is three quarters full. | `OneThatLetsTheJournalFillUp…` |
| The disk hung while a backlog drained. | Only a new channel made the shard step aside. | So does a read of the backlog. | `DiskThatHangsWhileABacklogDrains`, apart |
| Each request took 2 s. The host unsealed at each finished sync, lost its mirrors, and sealed again, which ended its own resume. | A finished sync counted as a sound disk. | It stays aside until a sync takes under 3 s. It does not step aside with writes that only its disk has. | `OneWhoseSyncsEndButTakeSeconds…` |

**Cost.** A host that has stepped aside answers no write while its syncs take over 3 s. Before, it answered a few.

**An idle host (K56),** found by reading. If only a read of the spool waited for the disk, the empty job ended at once, and the hang was noticed at the next write.
The probe now reads a sector past the cache: `DiskWatch.NoticesAHungDiskThatOnlyAnotherThreadWaitsFor`. Journaling a note instead was rejected, since a host with no mirrors would then have a record that only its disk holds, and could not step aside.

**What the fix broke.** A thread that was only slow kept the probe waiting for 3 s, so its host stepped aside (`Stragglers.AHostThatShipsSlowerThanItWritesIsOne`).
The probe's wait now starts anew when something is applied or delivered. And `promote` exited 1 on a full disk, as its shards counted as holding writes.
