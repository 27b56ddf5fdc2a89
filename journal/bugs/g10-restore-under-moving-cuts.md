# G10: `restore` cannot pin a cut while commits go on (open)

**How it showed.** In one simulated seed, 16 of 17 runs of `restore` ended with "the standby's committed cut is still moving".

**Cause, by the log and by reading.** The lost host had two shards, with databases split between shards. One was left behind. The other was stood in for, so it stayed in the newest cuts, ten a second.
It must go back all the same, and `Restoration::check_pins` then wants the very cut that the inquiry described.

**Likely fix.** Take a later cut if the pin's reply shows the same volumes, sizes and lives. Not tried.

**Tried and taken out:** `experiments/restore/later-cut.patch` lets a restore take a later cut while its lost shards end at their seals, and has two tests. A second reader found two holes, by reading:

- A pin that had to wait is answered before the keeper takes the new image, so the reply describes the old volumes and the new cut. A volume that grew in between would be zeroed there.
- A pin at the last commit ignores `not_before`, so the cut could move back.
