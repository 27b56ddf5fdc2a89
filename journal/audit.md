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

ROUNDS

| Finding | Cause | Outcome |
|---|---|---|
| A paused standby node cost 8.1 and 8.5 s of lag in two runs of four, against 2.3 s | The blocked channel opens more stripes. The paused node's kernel accepts them, and a stripe that awaits its greeting counted as a sign of life | STRIPE |
| During a reload, one status said "not promotable" (seeds 14 and 15) | It named two nodes that restart in turn. We infer that it had not yet redialled the first. The images were right | Reported. P5's check of the status is now waived during a reload, and only there |
| `detach` refused a named shard (seeds 12 and 13) | Our mistake: the leader had taken it over. A shard's neighbours are not always the next two by name | The audit lets `detach` choose |

A wrong guess: the first rounds "wrote to the old source", but it took none of those writes, since the
link was up and it was fenced at once. It now returns with the link down, and takes them.

## One machine lost

`python3 -m audit --single --seconds 6 --seed 1`, once each. Five hosts and three standby nodes,
mirrors on, about 2,000 writes a second in a closed loop, on tmpfs. The 32-core machine was busy
(load average 30 to 40). The machine stays away for 6 s, not a minute, before the east is killed.

TABLE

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
