# Attacks on the comparer, the mover and local copies

Each was read line by line by someone who did not write it, just before it was merged. Unless a row says so, nothing was run.

| Part | Suspicion | Outcome |
|---|---|---|
| Comparer | The source changes a block to the standby's content during the walk, so an earlier cycle lacks it | Held: marking merges closed cycles into the open one |
| | A remembered digest is stale or torn, or belongs to another level | Held: it is sealed with the tree's entry, which names its content |
| | Content moves from the journal to the tree between two looks | Held: the upper layers are looked at first |
| | A checkpoint reuses a slot during the walk | Held: such a page has no digest, is not remembered, and is asked for again |
| | A doubted volume's zeroes are trusted | Held: a read gives zeroes there too |
| | Unequal sizes, a short last block, marks on both sides | Held |
| Mover | A hole is older than its batch; an extent is owed again during a survey; batches end out of order | Held |
| Verify | A run that has a problem from its start leaves an earlier run's bookmark. If it reports a difference and is interrupted, the next run passes over that. | Found, and fixed by its author |
| | A bookmark has no sizes, so a finished volume that has grown since is skipped whole | The same |
| Local copies | A comparison sends bytes that are not answerable, and the owner crashes | Held: the copy is inexact until the records have passed them |
| | A batch of differences overtakes a batch of records that is being read | It can, but the later records make every byte right |
| | A tail is trimmed under a batch that names it | Held: the next channel carries the records |

Once they were merged, seeds 7000001 to 7000150 passed `--with local-copies swap-standby-disk swap-volume verify`. `verify --quick` came later, and was not read.

## A restore from the local copy, later cuts, and faster copies

These were read in the same way after they were merged. A row that says *run* was tried on real processes, and every byte of the
source and of the promoted image was then compared with a model. None differed. The restores ran without mirrors.

| Part | Suspicion | Outcome |
|---|---|---|
| Restore from the local copy | The standby's comparison misses what the first pass has just written | Held: a pass ends only once its last batch is answered, and a block in the journal has no digest, so it is read. Run, with the local copy 108 MiB ahead |
| | The local copy has data where the standby has a hole, the reverse, or a larger volume | Held: `finish` zeroes all past the cut's size. Run, also onto an old disk |
| | The cut lacks a volume that the local copy has writes of | Held: it is withheld. Run: its file held only zeroes |
| | The first pass is cut off, and its last writes land after the correction | Held: a new plan has a new ticket, and opens the store again. Run with the copy's node killed, with it paused for 9 s, and with the command and the owner killed |
| | A block has rotted in the local copy, in both standby copies, or in one of each | Held. Run, and only the source compared |
| | Each local copy that fails costs one of a run's four plans | Six shards whose copies were all out of reach failed together, and cost one (only the source compared). By reading, four that fail one after another end the run. Left |
| A later cut | It has other volumes, sizes or lives than the plan | Held: the view lies between two images that agree on those |
| | The shards are pinned at different cuts | Held: only a shard whose image ends at its seal may differ |
| Adopted checksums | An older checksum covers a newer one, or runs past its page | Held: they are laid oldest first, cut to the page, under bad blocks and doubt. Run on three adopted files with 300 differences in each standby's, under writes |
| An added volume's copy | With twelve writes open, one overtakes a client's, or a failed one is passed over | Held: it goes back to the first unanswered one. Run on 320 MiB under unaligned writes and zeroes, also with two kills |
| Reload in turns | Both copies of a shard take the config at once | Held: turns go by what nodes hold and what they will hold. Three reloads of five standby nodes under load passed `verify` and the lab's check |

## Two seeds

**Seed 1103** (`--with drill switch-over promote-at-past-time`) said that a restore passed over a copy's image. It was a false alarm.
The copy's slow disk was in a sync that fills the ring first, when its node was killed. The last frame ended at cut 656, and the ring
went on to the promoted cut, 673. Recovery rightly ends at the frame, and the node had never offered the later cuts.
But the simulator's `lay_journal` follows the ring's hashes to their end, so `Survivors` counted that disk.
The first guess, that the node lacked the cut since it was cut off from its site, did not explain why the oracle had seen it.

**Seed 128** once ended with a restore that never finished, after a power cut of the node that it pulled from. That build is gone, so this is by reading.
The simulated operator repeats a restore that fails, so this one had probably not returned: `Pull` waits 60 s for a silent sender,
and the end of a promotion then waited only 30 s. It now gives a running restore 90 s.
