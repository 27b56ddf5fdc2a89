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

## The second check: two wrong images

21 rounds (seeds 1 to 7, 101 to 107 and 201 to 207) ran once each against the build of `e6dafb5`,
three at a time, at a load average of about 30. **19 passed, and seeds 1 and 6 broke P1.** The parts
that passed hold 835,000 writes, 198,000 reads, 12,500 reports and 71 images.

The product was at fault. In both rounds a source node was killed just after a burst, and started
again within a second. Both standby copies then kept an overwritten write (3,089 and 14,688 bytes
of it), while the source's volume was right. In seed 1 that lasted 14 s and some 450 cuts, through a
drill and the promotion. The node's change log gives the cause:

1. The cycle from position 4,551,696 to 11,804,432 was partly delivered, and the chain had
   subtracted that part.
2. The node died. The stand-in shipped the mirrored records from 4,551,696 on, which put older
   content over the cycle's, and cleared the target's cursor.
3. The node returned when the stand-in had reached 5,403,096. Had it reached the cycle's end, the
   content would have been right again.
4. `make_plan` saw more batches and a higher position, so it did not rewind. The subtracted extents
   were never sent again.

Seed 6's log was compacted, but shows the same state: a half-delivered cycle, and a target with no
cursor. The cure is to rewind whenever records were, or will be, shipped over a half-delivered cycle.
By reading, a restart without mirrors can do that too, if its checkpoint lies before the cycle. This
check did not run a build with that cure.

### More fault tests that were changed

These verdicts come from reading. None was tried against a planted fault.

| Test | Change | Verdict |
|---|---|---|
| The oracle's "never older" check | Compares with the first time that the earlier cut's content existed, not the last | Right. It differs only if the whole group's content recurs, where the old check accused a right cut. It misses a step back to between the two times; carrying the bound from cut to cut would catch that |
| `flip-bit` | Only written-back files, on a running node | A little too loose. Damage to the last sync with a power cut cannot be told from a torn tail, and the store's format says so. But a node that was only killed or stopped is spared too |
| `roll-back-target-etcd` | The first source's etcd is never emptied after epoch 1 | Too loose. Only an empty etcd together with an empty disk looks like a first start. An empty etcd alone is a recovery that the manual promises, and random runs no longer try it there |
| The simulator's verify | Ignores "the source cannot read it" | Too loose. It should excuse that only on a node whose disk was made to fail. Now a source that wrongly calls every block unreadable would pass |
| `AShardServesThoughTheCommandEndsWhileItsStoreSettles` | Slows the disk, in place of counting on a 2 s checkpoint | Right. It still demands that the command is busy when it ends, and that the shard serves with no second run |
| `test_data_sockets_and_keys_are_for_their_owner_only` | Waits for the NBD socket before the pause | Right. It tests permissions, not time, and its assertions are the same |

### The last three changes, read

None shows a way to lose data, and none came with a test of its own.

| Commit | Remark |
|---|---|
| `1abfb95`, calling off a switchover | If the standby's etcd fails during the drain, the source now stays stopped until `--cancel --yes`, even if no promotion was ever tried. The message then omits why the switchover failed. A record that cannot be parsed counts as "not promoted" |
| `4420892`, consulting etcd at the start | After 700 ms without etcd the node answers anyway, so an old disk can still be called promotable until etcd or a leader speaks |
| `e6dafb5`, the witness while sealing | It writes once a second, so a kill early in the wait still leaves the last writes unnoted. That is within the documented limit |

## After the fix for seeds 1 and 6

On `2eb27f6`, run by the fix's author: seeds 1 and 6 passed three times each, and so did seeds 2 to 8,
101 to 107 and 201 to 207. On `3ee05cb`, two fixes later, seeds 1, 2, 6, 7, 101 and 102 passed.
