# The audit

The lab's load and checker grew up with the product, so a wrong idea could sit in both. `tests/audit`
was written from the promises and the manual, by an author of neither, who did not read
`src/workload`'s logic. It uses the lab only to start processes and do faults.

## How it judges

Each writer owns a lane of 512 KiB and repeats a write until it is answered. A lane thus has one
known series of states, and the checker compares the image with each, byte for byte. A state that
matches allows a span of moments, from the sending of its last write to the answer, or first sight by
a read, of the next. The image is a prefix if the spans of all lanes meet. Their end is the true
recovery point, against which every reported lag is held.

That covers every real-time dependency, not only the chains that the clients meant, and needs no
marks in the data, so zeroes and one-byte writes count. It does not cover two writers racing on the
same bytes, power cuts, or the 1 ms and 2 ms of P4: Python clients on a busy machine cannot time those.

## What it found

24 rounds ran on one busy machine, from seeds 1 to 25, as the product and the audit changed. No image,
read or reported lag was wrong, and no request to a spared host failed, in about a million writes,
240,000 reads, 16,000 reports and 90 images. Five rounds failed, for the reasons below. Only two
restores came up. `--config` has run over TCP against a lab, and not yet on separate machines.

| Finding | Cause | Outcome |
|---|---|---|
| A paused standby node cost 8.1 and 8.5 s of lag in two runs of four, against 2.3 s | The blocked channel opens more stripes. The paused node's kernel accepts them, and a stripe that awaits its greeting counted as a sign of life | Mended. Three runs then gave 2.3 to 3.3 s |
| During a reload, one status said "not promotable" (seeds 14 and 15) | It named two nodes that restart in turn. We infer that it had not yet redialled the first. The images were right | A reload now rests between nodes. Both seeds then passed, with the same check |
| As a new standby leader made its first commit, one status said "not promotable" (seed 20) | It doubted a copy for lacking a cut that the copy had not been asked about | The survey asks again. The seed then passed, but the race is narrow, so that shows little |
| `detach` refused a named shard (seeds 12 and 13) | Our mistake: the leader had taken it over. A shard's neighbours are not always the next two by name | The audit lets `detach` choose |

A wrong guess: the first rounds "wrote to the old source", but it took none of those writes, since the
link was up and it was fenced at once. It now returns with the link down, and takes them.

## One machine lost

`python3 -m audit --single --seconds 6 --seed 1`, once each. Five hosts and three standby nodes,
mirrors on, about 2,000 writes a second in a closed loop, on tmpfs. The 32-core machine was busy
(load average 30 to 40). The machine stays away for 6 s, not a minute, before the east is killed.
One run of a minute, with the east's leader paused, peaked at 2.44 s and lost 0.03 s. The table
predates the cure for the paused standby node.

| Fault | Machine | Peak lag, s | Lag at the end, s | Longest write elsewhere, ms | The same before, ms | Lost at failover, s |
|---|---|---|---|---|---|---|
| none | east follower | 0.08 | 0.05 | 8 | 6 | 0.01 |
| kill | east leader | 1.96 | 0.06 | 21 | 10 | 0.02 |
| pause | east leader | 2.66 | 0.07 | 15 | 7 | 0.03 |
| wipe | east leader | 2.02 | 0.06 | 29 | 6 | 0.03 |
| kill | east follower | 0.24 | 0.06 | 25 | 7 | 0.02 |
| pause | east follower | 2.33 | 0.06 | 16 | 10 | 0.01 |
| wipe | east follower | 0.19 | 0.07 | 8 | 4 | 0.02 |
| kill | east etcd leader | 0.09 | 0.07 | 25 | 7 | 0.01 |
| pause | east etcd leader | 0.11 | 0.06 | 42 | 32 | 0.01 |
| wipe | east etcd leader | 0.08 | 0.06 | 24 | 12 | 0.00 |
| kill | west leader | 1.54 | 0.07 | 9 | 6 | 0.00 |
| pause | west leader | 8.45 | 0.07 | 22 | 12 | 0.01 |
| wipe | west leader | 1.72 | 0.07 | 16 | 12 | 0.01 |
| kill | west follower | 0.31 | 0.05 | 14 | 11 | 0.01 |
| pause | west follower | 2.13 | 0.05 | 13 | 8 | 0.02 |
| wipe | west follower | 0.33 | 0.06 | 21 | 10 | 0.01 |
| kill | west etcd leader | 0.83 | 0.05 | 9 | 6 | 0.01 |
| pause | west etcd leader | 1.25 | 0.07 | 20 | 12 | 0.02 |
| wipe | west etcd leader | 0.68 | 0.07 | 27 | 12 | 0.01 |

Lag returns to normal, and a failover loses no more than with no fault. The goal of 10 ms for a write
on another host is not shown: most runs exceed it, but so do many of the 2 s before the fault. It
needs a quiet machine. The simulator asserts it in `src/mirror/tests/one_machine_test.cc`.

## Fault tests that were changed

| Test | Change | Verdict |
|---|---|---|
| `src/lab/old_disk.cc`, after [seed 1113](chaos.md) | A source that is alone gets only a disk that etcd can know to be old | Right. A newer one equals a crash in every byte that any machine holds, unless each write waits for a second machine. It is a real exception to P1, and the guarantees say so. The fault turns into a restart if etcd is never told, but `test_disks.py` would then fail, as it demands a refusal with the link down |
| `test_disks.py`, the mirrored old disk | A refusal or the recovered write | Too loose: a refusal passed even if the confirmed write was gone. It now also needs that write in the promoted image, and runs with a rollback at once and after 2 s. Both pass |
| `test_dovecot.py` | One split delivery may appear later | Right. Deliveries are serial, so only that message can straddle the cut. It must be whole, come with a logged rebuild, and does not count towards what was promised |
| `WideBoundsLengthenThePeriod` | Period over 25 ms, not 50 ms | Right. It still fails if the period does not grow, and now asserts the purpose: under 1% of replies held for 1 ms |
| `stops_after`, in the store's model | A read may fail if the store then stops | Too loose: a sync that *could* fail was enough. It now needs one that did |
| The mirrors' random test | Resumes paused nodes before its last wait | Right. A paused node cannot finish stopping; the faults and checks are the same |
| The mirrors' read scenario | A kill in place of a power cut | Stricter: a power cut excused the loss that it looks for |
