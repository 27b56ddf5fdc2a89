# R4a: two bad sectors in the last sync dropped an answered write

**Found** in the redesign's own notes. After a power cut, the node served without the write, and said nothing.

**Cause.** Parity mends one sector. More look like a torn write, and only a later write can tell the two apart.

**Fix.** After each sync, and before it counts, `Syncer` writes its end to the file `witness` and flushes that. A journal
that ends earlier is refused. The witness has two places of two sectors, so damage to the last sync *and* its word is refused
too, while a torn word or any one bad sector costs nothing.

**Tests.** `test_wide_damage_in_the_last_sync_stops_the_shard` failed on 637f221. `LastSync*` tries every width, and a power cut at
each step of the next start. `Recovery.ATornSyncNeverComesBack` had torn a sync that was already answered, which was this bug.

**What failed.** `experiments/journal/witness.patch` flushed the witness only after 20 ms of quiet, so a volatile cache could still lose
it. With it one seed of `Reload.NoCutIsCommittedWithoutAStandbyCopyThatIsOpenedAgain` and the two tests of a flipped bit in
`test_disks.py` had failed. All three pass unchanged with this fix. Why they failed with the patch was not traced.

**Since then** an answer [no longer waits for the witness](../decisions/one-flush.md).

**Cost.** Two flushes in a row for each sync of every copy. A mirrored shard with such damage now stops, too.
`experiments/journal/compare --rounds 3 --only fio --seconds 2`, in turn, on ext4 on a virtio disk, one unreplicated shard, and 32 cores
at a load average near 280. The noise is as large as the effect.

| Writes a second | Before | After |
|---|---|---|
| 4 KiB | 400, 579, 1874 | 165, 703, 194 |
| 4 KiB and a flush | 334, 528, 1525 | 231, 801, 246 |
| 4 KiB, 32 at once | 5092, 5453, 12749 | 3242, 6084, 4732 |
| 1 MiB and a flush | 97, 152, 100 | 138, 140, 189 |

**Left.** If the file `witness` is lost together with the last sync, that sync still passes for torn.

**On a quiet machine.** 637f221 against 5580c2a, which has this fix and some sixty other commits, in turn, as [the manual](../../docs/performance.md#on-a-real-disk) measures.
The manual has the later build's figures. Those of 637f221 were these, so a write takes about twice as long. Which change costs how much was not separated.

| Settings | Write p50, ms | Write p99, ms | Lag p99, ms |
|---|---|---|---|
| Defaults | 0.84, 0.84, 0.83 | 4.7, 4.5, 4.7 | 74, 73, 73 |
| `mirrors = "off"` | 0.69, 0.68, 0.71 | 5.9, 6.4, 5.2 | 73, 74, 74 |
| `--no-replication` | 0.45, 0.47, 0.45 | 2.3, 2.5, 2.5 | |
