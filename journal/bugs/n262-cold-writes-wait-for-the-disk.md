# Cold writes queue while the disk has a slow spell (N262, still open)

**Found** by the benchmarks of release 0.3.0: at 20,000 cold pages a second on ext4, the slowest write of one run took 2.8 s. The aim is 0.1 s.

## Measured

`tidemark-lab bench cold --servers replicated --duration 30s`, on two quiet virtual AMD EPYC machines of 32 cores, with Linux 6.18, ext4 and `experiments/checkpoint/trace.patch`. Every row held its rate.
The images passed on the second machine, and were not checked on the first. The builds did not run in turn. A cell has one figure for each run.

| Machine | Build | Pages a second | The slowest write, ms | The disk's worst second, MiB/s |
|---|---|---|---|---|
| First | 68db9ded | 20,000 | 23; **27** | 600; 610 |
| Second | 0.3.0 | 20,000 | **1,118**; 69 | 220; 530 |
| | 9594c234 | 20,000 | **271; 109**; 79 | 270; 430; 530 |
| | 9594c234 | 27,000 | 71 | 540 |

The bold figures are the slowest of every 64th write. With 128 in flight, 0.3.0 took 28,300 pages a second and 9594c234 took 26,900, one run each. That is all that is known of the cost of [steps that end in time](../decisions/steps-end-in-time.md).
nbdkit gave no figure: on the first machine its first writes [failed for lack of space](no-space-with-room-left.md).

## The cause

**The disk now and then takes half as much for some seconds.** The load needs 560 to 650 MiB/s, of which the journal's ring needs 160 and the volumes 160. The rest goes mostly to frames, which cease by themselves as writes queue.
In 0.3.0's bad run the disk took 220 to 370 MiB/s for six seconds. The queue grew throughout, and drained in the three seconds after. Each write of over 0.1 s, in either build, came in a second in which the disk took less than usual.
Why it has such spells cannot be seen from inside the virtual machine. No change of ours explains the gap between 1,118 and 271: the spells differed.

**The guesses about the checkpoint were wrong.** In the traced runs at 20,000, the journal never held over 380 of its 2,048 MiB, and `Pacer` begins at half. On the first machine no checkpoint took over 0.2 s, and making all of them hurry changed nothing.

## What is left to try

In a spell, the applier goes on taking its half of the disk, though the journal has room for three more seconds before it must hurry. If the applier rested while the journal's own writes queue, the journal alone would fit in the worst second that was seen.
That was not built. It costs reading the records back, since only 32 MiB stay in memory, and it needs a disk whose rate can be turned down to be judged. The lab's disks can only add delay.

**A smaller form.** Of the benchmark's 290 s, 50 to 70 wait for the log of checksums to be merged, and most of the rest seem to go on deleting the files that this leaves in pieces. With `--places 40000` and without that wait, four rows of 10 s took 80 s in all.
