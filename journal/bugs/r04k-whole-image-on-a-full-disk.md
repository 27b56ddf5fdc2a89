# R4k, S25: on a full disk the whole image was "promotable", and could not be promoted

**Found** in the redesign's notes, and again by a tester after the first fix. `promote --image whole` began the epoch, and then waited for space.

**Cause.** A promotion applies every committed cut, which saves old content, and then sets the newest image aside. The first fix reserved room
for the second step, by what had been applied. A committed backlog in staging was not counted, and `promote` never looked. That reserve, up to
three times what changed, also kept a returned host out (S25).

**Fix.**

| Step | Now |
|---|---|
| Going back | It uses the kept file up from its end, so what is set aside takes the space that this frees. The reserve no longer follows what changed. |
| Applying | An offer says if the node has less free space than it has yet to apply. The leader then commits nothing that lacks a shard. |
| Whatever is left | A copy that lacks room does not count for the whole image, so status says no and `promote` takes the other copy or refuses. |

**Not chosen.** Refusing batches while the reserve is short: a backlog that came before the host was left behind passes that. Leaving the
cramped shard behind: a copy applies any committed cut that it holds. Dropping its cuts from its offer: the floor then passes each cut before a returned host
offers it. Setting staging aside without applying it would need no room at all, but needs a truncation below the apply limit.

Measuring the free space on the loop broke the rule that a hung disk holds nothing up. A sample from a worker then let a fast backlog pass, so what was applied since counts as taken.

**Tests.** `TwoImagesOnASmallDisk.*` and `TwoImagesInSmallSteps.*` in the simulator, which has no race with the applier. Three of the former failed with the fix
taken out, two of them as the finder saw it. Whether this was the rare failure of `test_chaos` was not checked. In `test_two_images.py`,
`test_a_copy_with_no_room_to_go_back…` and `test_a_returned_host_catches_up_on_a_nearly_full_standby`.

**Left.** The leader does not weigh the room of a shard's second copy, nor of a
shard that gets a cut after its commit. Each then shows as not promotable, within a second. With only parted databases and no whole image, status says no,
but `promote` goes ahead, and that shard waits for space. A volumes folder on another disk is taken to free space on this one.

A trim could pay for itself, if each slice were saved and then freed. But observers see all of a staged commit before any of it drains, and an adopted
volume frees nothing on this disk. That was not built.

**Trims** were measured only after their commit, so a large one left the whole image unpromotable. `WaitingTrims` now measures the data under each as it arrives, and the offer counts that.
Its length would not do: `fstrim` over empty space would stall the newest image. After a restart it takes every hole in the newest content for a trim, until what it found in its journal is applied.
At first it did so only with two images, though a host can be left behind later. The tests are `TwoImagesOnASmallDisk.ATrim*` and `NorIsOne…`.

**Parted databases are still open** (K49). To hold commits for them too would stall the whole group for one withheld database, and `detach`, which is the way out of that stall, is what parts them.
To refuse the promotion would keep the other shards down too. To give the parting up would lose the database's only whole image.

**Cost.** With two images a backlog needs twice its size in free space, and one nearly full node stalls the newest image. The reserve holds the whole floor,
up to 1 GiB. Going back takes about seven syncs for each step of up to 32 MiB; its speed was not measured. A standby node has one more thread, which measures the free space ten times a second. Four new fields in messages.
