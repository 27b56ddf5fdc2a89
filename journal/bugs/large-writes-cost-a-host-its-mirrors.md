# Large writes, or a bulk copy, cost a sound host its mirrors and its local copy

**Found by** the tester of limits. Two clients that wrote 32 MiB at a time left their host unmirrored for as long as its backlog lasted. So did 64 MiB of smaller writes in flight, in 5 bursts of 7.
A bulk copy put the local copy out of date in two samples of three.

There were seven causes. Each allowed a fixed time or size for something that grows with the writes in flight.

| Cause | Fix | Test |
|---|---|---|
| The shard went alone once no write had become answerable for 250 ms, though one was crossing. | The wait goes on while a tail that it needs grows. A tail that only takes writes which were answered already gets 2 s. | `BusyOwner.KeepsItsMirrorsThroughAWriteThatTakesLongToCross` |
| 20 ms between two answers counted as silence, though one frame can take that long. | An exchange of 256 KiB or more has the 250 ms. | The same |
| A run counted as whole only if it reached the journal's head. So nothing was answered until all in flight had crossed, and a late mirror could move nothing to its disk. | Runs end with a write where they can. | `Runs.EndWithAWriteFarBeforeTheHead` |
| A link whose next records had left memory was closed, and memory was kept only for the foremost. | A late link reads the journal, or else the other tail. One within 16 MiB of the foremost keeps its memory. | `BusyOwner.KeepsAMirrorThatABurstLeavesBehindTheJournal` |
| A neighbour kept an unfinished write in memory, so two or three of 32 MiB filled it. | A piece may end inside a write. Nobody is handed what follows the last whole one. | `Intakes.AnUnfinishedWriteLeavesMemoryButIsNotHandedOut` |
| Nothing slowed the owner when a neighbour's disk or processor was behind. At 96 MiB the neighbour complained. | From 64 MiB it says `is_pressed`, and gets 5 MB/s until its disk has caught up. | `BusyOwner.SlowsDownRatherThanOverflowItsMirrorsMemory` |
| The owner hung up on a local copy that the journal had passed, since only the journal knew where a batch could end. | It notes those places beforehand, and the copy goes on from the tail for as long as it takes a batch every 10 s. | `BusyOwner.KeepsALocalCopyThatABurstLeavesBehindTheJournal` |

The sixth showed only once the others were fixed, in one bulk copy of three.

A link used to keep to one source of records, since the sources' runs end at different places. `join_runs` now begins a run at any record, so a link has no such state.
The old joining also took the hashes of the other tail's runs to follow on, which those from the disk do not (`Runs.AreJoinedFromAnyRecordWhateverTheirHashes`).

**Measured** on four cores of a crowded machine, with default journals and one connection at 46 to 87 MiB/s: writes of 128 KiB, 1 MiB and 32 MiB, with 8 to 64 MiB in flight, and a free or a thin link.
All 138 samples of six copies of 12 s had two mirrors and `can_hand_over`.

**Cost**
- A large write, and those behind it, now wait for a slow network inside the site, where the shard used to go alone after 250 ms.
- If both mirrors' disks are slower than a backlog grows, writes slow down to the faster one.
- A local copy that is slower than the load makes the tails grow, up to their bound. It still slows no write, so `can_hand_over` is false while it is over 2 s behind.
- The owner keeps up to 16 MiB more of its journal in memory.
- An owner of 0.3.0 ignores `is_pressed`, and a neighbour of 0.3.0 never says it. Both then behave as before.

**What the fix broke.** The longer wait first held for mirrors that were only proposed. A host whose network added 600 ms then took them on, and a write waited for over 1 s (`BadPaths.AHostWhoseNetworkAdds600Milliseconds`). It now holds only for those that the key names.
