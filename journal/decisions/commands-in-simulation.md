# Commands in the simulator's random runs

## The problem

Reload, detach, restore, salvage and promotion at a past time ran only in seeded tests of their own,
each against one or two chosen faults. They had never met each other.

## How the oracle follows a group that changes

| Option | Outcome |
|---|---|
| Lay out each shard's image for every volume that it will ever have | Not built. Every run would pay for the largest image, and a withheld or removed volume still needs a mask. |
| A history for each volume | Not built. It gives up the order of unanswered writes between a log and its data. |
| **A history for each part: the volumes of a shard that come and go together** | Chosen. A plain shard is one part, so the old scenarios are as strict as before. |

- Zeroes add nothing to a fingerprint, and only a part's last volume grows. So growth needs no
  event, and an image that is too small for its cut lacks writes like any other wrong image.
- A volume that does not exist yet is a content too, which is right until the volume is first seen.
  That one rule checks both promotions and the status.
- A restore is one more write, of the whole image at the plan's cut. Cutting the history short would
  have made the older cuts look wrong.

`reload` and `detach` are blocking code. Each runs on a thread that takes turns with the world, and an
interruption is an exception thrown from its wait. Running the world from inside the command would
allow only one at a time.

## What it found

The first 600 seeds gave 65 failures, about half of them mistakes in the new checks. Each fault below
has a named scenario that failed without its fix.

| Fault | Fix |
|---|---|
| **Wrong image.** An older copy of a rejoining disk says just what the real one said, so the source reused the finished comparison. | Each rejoin puts a random number in its note. |
| **Wrong second copy.** A comparison swallowed a new volume's first copy, and sent only what the leading copy lacked. | The second copy is compared too. |
| **Wrong second copy.** A restore called a half-copied volume whole, though the two copies differ past the copied part. | It is copied again. |
| **Wrong volume.** A standby stored its list of volumes only with its first commit. Restarted before that on an edited file, it claimed the new volume. | The list is stored with the role. |
| **Wrong volume.** A detached shard's image lacked a volume, which the next restart added empty and served. | It is withheld. |
| **Wrong volume.** A detached copy said nothing of its volumes, so a restore served a half-copied one. | It describes its last image. |
| **Wrong volume.** A drill at a past time showed a volume that joined later. | It is refused. |
| A restore gave up a half-copied volume without `--yes`, and withheld a sound one that had only grown. | It asks, and restores by the image's sizes. |
| The source called a new volume protected once it was in the journal. | It waits for the commit. |
| Two detaches at once left no member. That site was promotable, and nothing could join it. | Neither is so now. |
| With the standby away, a reload held clients for the 3 s that a clean stop drains. | After 250 ms the node is replaced as if killed. |
| A returning shard whose 64 offered cuts shared none with the members' held back every commit for good. | The wait ends by what the members have received. |
| A reload reopened a connection that a restore had cut off. This was found by reading, after a seed showed the same for a failed sync. | Each export is probed as it is held. |
| Waiting requests were resumed volume by volume. | One queue for each shard. |
| A removal waited for a commit that a standby on the new file would never make. | It goes on. |
| A home node on the new file refused the copy that was moving away, and the reload then refused to move that. | The source reloads first, and feeds the home. (Letting any node of the site feed a copy was tried first, and broke a promise of the certificates.) |
| A reload that a promotion overtook waited a minute for the site to be promotable. | It says so at once. |
| A promotion at a past time stopped a shard for good if a volume had been removed since. | The rollback skips it. |

Wrong guesses: three scenarios passed at first without their fix. The second copy's took four tries,
as the fault needs the first copy's records to have left the journal, and the second copy to have the
list of volumes already.

## Whether the checks can fail

With one rule removed, the first seed of 1 to 700 that noticed:

| Rule | Seed |
|---|---|
| `join-with-a-held-cut` | 14 |
| `withhold-stale-volumes` | 23 |
| `restore-whole-databases` | 98 |
| `never-part-a-database` | 182 |
| `size-belongs-to-the-cut` | 231 |
| `copy-around-new-writes`, `fence-the-lost-disk` | None before 656, which failed for another reason. Named tests cover them. |

## Left open

The later sweeps' failures are [listed with them](simulator.md#the-large-sweeps). From [an earlier one](simulator.md#the-large-sweeps), on `4c92791`:

| Seeds | Failure | State |
|---|---|---|
| 821117, 831432, 844857 | A detached shard is called protected | The oracle's mistake, mended since |
| 815702, 819472 | A standby calls a shard or a new volume protected by a cut that lacks it | The oracle's mistake. The copy that had come to hold it was on a damaged disk, which the oracle did not read. It now does, and the same runs pass with a right image there. |
| 818359, 838160 | A volume that was added during a restore is served, where a later plan was to withhold it | The oracle's mistake. The node refused that plan, an earlier order ended the restore, and the volume was then added as new. That is now allowed, only for a volume that nobody had seen. |
| 841883 | A source lost a durable write | **A real loss, and the known limit.** After a power cut the shard failed to open, and a bit then flipped at byte 41,232 of its journal. No later header called that durable, so recovery ended at 32,496. Without that flip it ends at 61,208, and the seed passes. Cured since: see [store.md](store.md). |

Known from the code, or from earlier sweeps:

- A history that is destroyed after its pledge stops the shard for good, unless
  [its other copy can succeed it](promotion.md#an-owner-that-cannot-serve).
- A tail with a removed volume's writes cannot be put back if the journal has none left. The status
  says to put the volume back for one start.
- If the standby loses its etcd and its disks, cuts are numbered afresh. A status that has been
  watching says "copying" until the numbers pass the old ones.
