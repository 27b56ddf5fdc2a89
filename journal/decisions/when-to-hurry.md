# When a checkpoint hurries

**The problem (N260).** At 13,500 writes a second, one host's p99.9 was 1.7 ms worse than in 0.2.1.

## Method

`tidemark-lab bench host --rate 13500 --duration 15s --servers replicated`, on a quiet virtual AMD EPYC machine of 32 cores with Linux 6.18 and ext4. Three of three shards were mirrored, and every image passed.
`experiments/checkpoint/trace.patch` notes each phase of a checkpoint, each step of the applier and each slow write. The rows of the first table are one run each, and shorter than a published figure needs.

## What the trace showed

Of the 600 slowest writes, **95% fell in the phase that syncs the volumes,** which takes 1.6% of the time. None fell in the merge, in the trees' syncs or in the log's.

A checkpoint is due when a quarter of the journal can be freed, and it hurried when a quarter of the journal could leave. So a busy host hurried in 56 to 82% of its checkpoints, however quick its disk.
0.2.1 did that too, but it took the volumes in turn even then. Since 0.3.0 a hurried checkpoint syncs sixteen at once. The device then gets all pages of the applier's last step together, and a frame waits 2 to 6 ms behind them.

| Each alone | p50; p99; p99.9; the slowest, ms |
|---|---|
| 0.2.1 | 0.74; 1.62; 2.06; 3.1 |
| As it was | 0.62; 1.44; 3.67; 6.8 |
| Merge one volume's tree in each checkpoint | 0.61; 1.59; 3.80; 6.5 |
| Hurry, but take the volumes in turn, as 0.2.1 did | 0.62; 1.41; 2.42; 7.8 |
| **Hurry only from half of the journal** | 0.62; 1.36; 1.95; 3.9 |
| That, and merge one tree | 0.61; 1.33; 1.85; 3.2 |
| Checkpoint at an eighth, and merge one tree | 0.64; 1.38; 2.00; 6.5 |

**The wrong guess** was the number of syncs: 46 in a checkpoint, for 0.2.1's 30. Merging one tree cuts that to 20, and gained nothing that one run can show. It would keep twelve times as many checksums in memory, so it was left out.
Earlier checkpoints also work, but there are twice as many.

## The choice

A checkpoint and the writeback hurry from three eighths of the journal. That leaves an eighth in which a calm checkpoint can end, and an eighth before `Pacer` slows writes.
Since a checkpoint now begins calmly, it asks again before each volume, and takes the rest side by side. Its thread's priority still rises at a quarter, as that cannot change within a job.
A copy has no clients, and hurries as it did.

## What it gains, and costs

Runs of 30 s in turn on another such machine, whose disk [had slow spells](../bugs/n262-cold-writes-wait-for-the-disk.md). Each cell is p50; p99; p99.9; the slowest, in ms. Every image passed.

| Turn | 0.2.1 | 9594c234 |
|---|---|---|
| 1 | 0.81; 1.74; 3.96; 15 | 0.71; 1.72; 4.03; 10 |
| 2 | 0.72; 1.57; 2.29; 6.4 | 0.64; 1.41; 2.75; 7.5 |
| 3 | 0.71; 1.51; 2.06; 4.0 | 0.66; 1.46; 2.03; 3.9 |

The p99.9 is level in two turns and 0.5 ms worse in one, where it had been 1.7 ms worse in all. One run of 0.3.0 there gave 0.83; 2.23; 5.70; 12.

**At 50,000 writes a second the cost is not settled.** In two turns of 10 s, the p99 was 95 and 61 ms with the new bound, and 85 and 9 with the old. That is too uneven to show a loss, or to rule one out.
