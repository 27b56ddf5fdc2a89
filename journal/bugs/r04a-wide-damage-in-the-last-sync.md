# R4a: two bad sectors in the last sync drop an answered write (open)

**Found** in the redesign's own notes. After a power cut, the node served without the write, and said nothing.

**Cause.** Parity mends one sector. More look like a torn write, and only a later write can tell the two apart.

**Built, and not taken in:** `experiments/journal/witness.patch`. Before a sync's changes are answered, its end is written to the file `witness`, past the page cache. The next sync
vouches for it too, so the witness is flushed only if none follows in 20 ms. Damage that it contradicts stops the shard.

Its own tests pass, and fail without it. But with it one seed of `Reload.NoCutIsCommittedWithoutAStandbyCopyThatIsOpenedAgain`
failed, and so did the two tests of a flipped bit in `test_disks.py`, on a very busy machine. The causes were not traced.
Also, a volatile cache can still lose the witness of the last 20 ms.

**Test.** `WideDamageInTheLastSyncIsNoticed` in `tests/known_bugs`.

**Another way.** Flushing the witness before each answer (`write_durably` in `Witness::vouch_for`) closes that too.
It doubles the flushes of every copy. `experiments/journal/compare --only fio --seconds 2`, in turn, on ext4 on a virtio disk with
a volatile cache, one unreplicated shard, and 32 cores at a load average over 100:

| Writes of 4 KiB a second | Before | Two flushes |
|---|---|---|
| With a flush | 720, 298, 451 | 355, 295, 108 |
| Plain | 482, 404, 822 | 576, 176, 213 |

Where the cache outlasts a power cut, the patch gives as much.

**Its cost.** One more write of 4 KiB for each sync that holds a change, and one flush after each pause.
