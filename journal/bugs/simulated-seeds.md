# W42 and S31: the seeds that failed in a sweep of 20,000

**Found by** the simulator: 22 of the 20,000 fresh seeds from 4200001 on failed, on dd7b818. Sixteen were written down, and fail alike on 493d7fa.
Each was replayed there with added logging. A seed replays only while the product's timing stays as it is, so none is kept as a test.

## The simulator's own faults

Each seed passed on the unchanged product once the simulator was mended. The nine below still failed then, with the same verdicts.

| Seed | The verdict | Cause | Now | Test |
|---|---|---|---|---|
| 4200120 | Promotable, with no disk left | A refilled copy had the kept cut in its journal, and not yet in its superblock. It still had it after a power cut. | The reader of disks looks in the journal for every cut that the stored record names. | None |
| 4213379 | A salvage has a content that never was | Both sites zeroed the same 27 blocks. The rejoin had no list, so it compared, overwrote none of them and set none aside. | Only without a list: what is set aside must be the old source's, and the promoted site must have had every other byte. | `Oracle.ExcusesAChange…` |
| 4213971 | A cut is wrong on a rejoining copy | The epoch's history began with a mark for an unreadable block. The copy had the true bytes. | Those are taken from the epoch before. | None |
| 4200462 | The operator never agrees to a restore | A volume was newer than the planned cut, and the oracle had no name for going back to blank. | It must then be all zeroes, and the cut must be right without it. | `Oracle.LetsARestoreEmpty…` |
| 4205116, 4215188 | A shard stopped for no fault of its disk | It was rightly stranded, but its restore dropped the lost tail from etcd. | While a restore runs, the tails that were named last count. | `Tails.*` |
| 4203646 | A switchover fails | The operator gave it a file that awaited its reload. The real command takes the group's config. | So does the operator. | None |

**Wrong guesses.** By their logs alone, 4200120 was laid to answers that were on their way, 4213379 to a restore from the deposed site, and 4204165 to W29. None was so.

## The product's faults

| Seed | Cause |
|---|---|
| 4203706, 4205234 | During a rejoin, a restore took a silent second copy for none. |
| 4203015 | A restore compared a position of the epoch before, and demanded a loss. |
| 4204165 | Blank volumes passed for new, though the standby's etcd recorded a cut of them. |
| 4214967 | A promotion overtook a reload. A promoted node took the old epoch's config, and an answered write to its new volume vanished. |
| 4219169 | Three `detach` runs at once removed every member, and a shard then joined a cut that it lacked. |
| 4204269 | The only copy's staging index rotted, and nothing stopped that copy or named it. |
| 4211731 | A neighbour that restarted short of descriptors called a saved tail lost. |
| 4201460 | [H15](h15-request-stalls-in-a-rejoin.md): sound blocks of zeroes counted as mended. |
