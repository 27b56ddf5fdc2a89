# Attacks on the journal with one flush

Commit cafd6b6 and its parent were read line by line, and tried on real processes, by someone who had not written them. The node was unreplicated,
so no peer could tell it of a loss. Its disk was ext4 on the lab's device, whose power can be cut.

| Attack | That commit | 493d7fa |
|---|---|---|
| A write, a power cut 0.3 s later, and 128 KiB of noise from its frame on. Each log is 128 KiB. | Mended | Not run |
| The same with 136 KiB, also with the cut 1.5 s later | **Served without the write, and no problem in `status`** | Refused (at 0.3 s) |
| The upgrade, on a full disk | Names the want of space, and serves by itself once there is some. Nothing is lost. | Starts |
| 14 power cuts under pipelined writes of 512 B to 196 KiB, with a journal of 2 MiB. The first hit format 2, and every third a disk of 3 ms. | All 11,624 answered writes that were checked were there | |

The last word lay right behind the last frame, in the same two logs. So damage that took both copies of the frame took the word too, and the journal looked idle.

**By reading.** No fault was found in the reuse of the log's places, in telling a gap from a tear, or in flushes that overlap.
A context for Linux AIO is taken at a write, so a machine that has used up `fs.aio-max-nr` would halt a serving shard.

**Not tried.** That limit, read and write errors on real processes, and XFS.
