# Attacks on the data path's threads

Someone who had written none of them read these line by line, and tried them on real processes: the TLS stream that is lent to a worker,
remembered vouchers, brief jobs for reads and replies, writes past the cache, gathered batches, the mover, and a `verify` that resumes.
No run lost a write or read a wrong byte. Each figure is one run on a shared machine.

## Found

| What | How it was known | Outcome |
|---|---|---|
| A socket that ran dry inside a large frame was lent again at once, and each loan counted as hearing the peer. | On a link of 5 MB/s the standby used 0.57 of a core, against 0.05 before. With the link down it used a whole core, and stayed connected for about 14 s, with a limit of 2 s. | Mended: 0.04 of a core, and disconnected at the first look, after 5 s. |
| A helper could go to sleep on an offer of its own, after the loop had stopped looking. | By reading. 13,800 bursts of reads beside three busy processes on four cores did not show it. | Mended |
| A rebuilt standby node needs more memory. | With six shards of 192 MiB on tmpfs it peaked at 515 MiB, against 232 before. | A cost |
| A local copy's catch-up batch can overtake a batch of records that was numbered first, and claim its position. | By reading. No harm was found, as a position does not count while a comparison runs. | Left |

## Held

| Attack | Checked |
|---|---|
| Scattered writes and zeroes, some unaligned, to standby disks of 2 to 8 ms (ext4, XFS). 30 power cuts: live, after a backlog, in a rebuild, and after a full disk. | 64 reads at once from the source and from a drill, `verify`, and every byte of the promoted image |
| Sequential floods of 60 MiB, some unaligned or up to a last block that is short. 25 power cuts, 4 of them of the source. | Every byte of the source after each of its cuts, `verify --quick` and `verify` |
| A power cut of both standby nodes during `promote --at`, which was then run again | Every byte of the image |
| 3,820 clients that hung up amid 40 reads, then 12 that read no replies | The node stayed at 96 MiB, was idle, and stopped in 0.2 s |
| Twelve scenarios of the [promise check](promise-checks.md), with `MALLOC_PERTURB_` set | No promise was broken |

**A wrong guess.** The relay's catch-up window grew from 4 to 32 MiB, which leaves live batches less room before a slow partner is let go.
But under 15 MiB/s of writes, a rebuild on a disk of 5 ms took 13.1 s against 12.3 s. At 20 ms neither build was done in 60 s.

**Not tried:** whole nodes under a sanitizer, and volumes on block devices.

## Long runs, rests and cores

A second reader went through these later, and found no fault. The long runs were also tried by [restores and copies](attacks-on-comparing-and-moving.md#a-restore-from-the-local-copy-later-cuts-and-faster-copies)
on real processes, with kills but no power cuts. The rest is by reading.

| Suspicion | Why it holds |
|---|---|
| The buffer of a write past the cache is freed under the kernel, when a round fails | The queue's destructor waits for every write first |
| A run that is no longer joined is parted inside a block | It is parted only at a block's end |
| A copy that is held back waits for an applier that waits for it | A rebuild raises the limit before it holds back, and a first copy has no cut to protect |
| Nothing ends a mirror's rest | It rests only while its own disk is behind the last answer. The disk's progress ends it, and each tick pumps too |
| Writeback in smaller steps swallows an error | Each wait notes it for the next sync, which is still a whole `fdatasync` |
| A thread that the loop starts keeps the loop's cores | A worker moves itself before its first job |
