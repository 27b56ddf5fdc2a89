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
same bytes, or the 1 ms and 2 ms of P4: Python clients on a busy machine cannot time those.

A writer that reconnects first reads its whole lane, which must be whole. Until the sixth check a power
cut could take writes that were not flushed; now nothing excuses a lost write.

## What it found

24 rounds ran on one busy machine, from seeds 1 to 25, as the product and the audit changed. No image,
read or reported lag was wrong, and no request to a spared host failed, in about a million writes,
240,000 reads, 16,000 reports and 90 images. Five rounds failed, for the reasons below. Only two
restores came up. `--config` had then run only against a lab.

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
needs a quiet machine. The simulator asserts it in `src/cluster/takeover/tests/one_machine_test.cc`.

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

## The third check: separate machines

Five source machines and three standby machines of one core each, with etcd on the first three of
each site, a 35 ms link, and the clients on a ninth machine, over TCP. Two groups shared them: one
with `mirrors = "on"`, and one with the default. Each took about 1,300 writes a second, with a drill
every 4 s. Power cuts dropped what was not synced. Every run ended with a promotion, the old source's
return, a rejoin and a switchover under load.

| Run | Faults |
|---|---|
| 1 | Single power cuts; paused and killed leaders; an isolated node; a wiped machine of each site, with its etcd member; a power cut of each whole site; a rolling disaster |
| 2 | Slow disks that then lose power; a source away for 36 s; a one-way partition; two sources at once; both sites at once; a disaster with a standby node away; a power cut of the promoted site |
| 3 | 43 random power cuts of machines and of whole sites in 150 s; a promotion while the source is only cut off |

No image, read or reported lag was wrong, and no flushed write was lost. **Three of the six audits
broke P4, with no fault struck.** A healthy TCP connection was closed if its last request had been
held back, as every `WRITE_ZEROES` with `NO_HOLE` is, and a newer connection then wrote, however much
later. The mark of a hold was cleared only after the next request had been judged. The rounds had
missed it since they use Unix sockets, and `--config` had excused every failure. It is mended, and
`NbdSession.AHoldThatEndedLongAgoCostsNoWrite` holds it. On builds with that cure, each run was made once
more, and all six audits passed: 1.37 million writes and 267 images.

| Peak lag, s, in the first three runs | Mirrors on | Default |
|---|---|---|
| A source machine away for 5 s | 0.6 to 2.7 | 5.2 to 6.1 |
| A source machine without power for 36 s | 0.7 | 36.7 |
| A standby machine away for 3 to 5 s | 0.1 to 2.2 | 0.3 to 2.1 |
| A standby machine with 100 disk operations a second, then without power | 4.3 | 4.8 |

With the default, four of five shards were alone on these machines when we looked, since waiting for
neighbours cost over 1 ms. So one failed machine did break the 30 s of P2 there, as the guarantees allow.

Power cuts of several machines, or of one that was alone, took up to 58 answered writes in a run, none
of them flushed. Writes on other hosts that came after them stayed, and were committed. The standby
then equals the source, but is no prefix of all that was answered.

The rounds on one machine now also check salvage, empty a site's etcd, promote at a past time, and
promote without etcd through interruptions and dead nodes. Seeds 9001 to 9068 ran once each, on the
builds of the day, and 65 passed. No image, read or lag was wrong.

| Seed | Failure | Cause |
|---|---|---|
| 9016 | The audit expected some node to take writes to a withheld volume | Our mistake. It now expects none to |
| 9035 | During a reload, one `status --watch` said "not promotable" | A standby node restarted in 17 ms, and then held the only good copy of a shard. The survey redialled it, but did not wait for its answer. `6f567cd` addresses that |
| 9042 | `promote --at` refused a listed point that was 70 ms old, and advised stopping a sound node | A point is listed once one copy has it. The other copy began that layer 4 ms after it was asked |

### Fault tests that were changed since `b69deb8`

These verdicts come from reading, but for the two that name seeds.

| Test | Change | Verdict |
|---|---|---|
| `test_first_copy_runs_under_writes_and_skips_holes_and_zeroes` | Makes `trust-this-disk` | Right. The product now refuses an unvouched first start with the link down, which `test_disks.py` demands. The writes, limits and image check are the same |
| `Verify.SaysWhichCopyItCouldNotRead` | Fails the volumes' reads throughout, in place of all reads during a scan | Right. The assertions are the same. The old fault could stop the store, which is another case |
| The shipping model's commit | Only up to what the copy acknowledged | Right. It is the guard in `ship/sender.cc`, so the old model made a call that the product cannot |
| The shipping model's drain | One more batch for each waiting cut | Right. A cut needs a batch, so the old bound could not be met with over 1,000 waiting. The bound is still finite, and the last cut is still demanded |
| `flip-bit`, the emptied etcd, unreadable blocks, "never older" | As the second check asked | All four are stricter. `swap-target-disk` now spares a former first source whose etcd has forgotten the epoch; that state could not arise before |
| The simulator's old source disk | Only once a later FUA write was answered | Right. Until then the copy lacks nothing that was promised |
| `test_source_that_lost_its_disk_and_its_etcd_spares_the_standby` | Also with the link down | Stricter. The old case runs unchanged |
| `OldSourceDisk.AnotherNodeKnowsOfAPromotionThatEtcdHasForgotten` | The victim dies 5 s earlier | Stricter: the leader's news no longer reaches it by another way |
| `AResentAndOverwrittenWriteDoesNotComeBackAfterAStall` | Three kinds of hang-up | Stricter. The first is the old case |
| `test_history.py`, salvage after going back | Demands the writes, in place of a warning | Stricter |
| Chaos: `--without-node` | Given for each silent node when etcd is gone | Right. It follows the runbook, no promotion was tried before, and the image is checked as before |
| Chaos: every copy in step | Awaited after each recoverable act | Stricter, since a stuck copy now fails. The next act no longer begins with a copy still behind; its own faults can still bring that about |
| The oracle, at a promotion | An added volume may be absent; a promotion that goes back may be older than promised | Right. Both cases are new, and a volume that was there from the start gets no excuse |
| The simulator's verify | Ignores findings in a volume that is being added | Too loose. Verify now leaves such volumes out itself, so this would hide that fault's return. Seeds 1 to 1,500 raise no finding without it. It has since been removed |
| The oracle, at a commit | Any volume may be absent from a cut, if a status then says so | A little too loose. Only added and restored volumes can be. Allowing only added ones fails 3 of those 1,500 seeds; the two that we read had a restore |
| The oracle reads the superblock's second slot, and every copy | | Right. It checks the slot's checksum, as the store does, and compares more copies than before |
| The paused copy's scenario in `shipping_test.cc` | One arranged case | Right, given its author's run without the rule, which we did not repeat. The faults and the final check are of the same kind |
| `Mayhem::mend` | Restores a shard whose neighbour lost its disk; waits while a node is in an old epoch | Acceptable. The stop is the one in `disks.md`, and the group must still catch up. But a neighbour whose disk was swapped at any earlier time excuses it |

## The fourth check

Its author wrote neither the product nor the audit.

### Fault tests that were changed since `612bf9e`

A few older changes got a second reading too. The verdicts come from reading, unless they give figures.

| Test | Change | Verdict |
|---|---|---|
| The oracle's superblock | The second slot, if the first fails its checksum | Right. `SuperblockFile::load` chooses in the same way |
| The oracle, on a status of an old epoch | Reads no disks once any node has a later epoch | Right. They then hold the new epoch's writes. That status's lag and the promoted image are still checked |
| The oracle, during a restore with `--yes` | Leaves a part out of the cut while its database has a detached shard | Right. The status must still call it unprotected. The mark outlives a plan that a later one replaces, but even then covers only a database that a promotion withholds |
| The oracle, at a commit | Only added or restored volumes may be absent | Stricter, as the third check asked |
| The oracle, on what a standby calls protected | Reads a damaged copy too | Right. What it finds there must still fit the cut |
| The oracle, after a restore | A volume that was added meanwhile may be served | Right. It holds once, and only for a volume that no client or cut has seen |
| `Restorer` | An earlier plan counts until a later one is agreed to | Right. A plan that is refused orders nothing |
| `Mayhem::mend` | Passes over a stop until the node hears the epoch | Acceptable. It does not look at the reason, but reports a stop that outlasts the news |
| `Mayhem::mend` | Passes over a stopped shard that has left the config | A little too loose. The reason given is a promotion, but none is required. In seeds 700,001 to 701,500 on `b8d4253`, neither this nor the row above excused a sound disk |
| The simulated operator | Reloads again if the standby awaits a removed shard, and waits for an image | Right. It is the same command, and the group must still catch up |
| The simulated salvage | Checked on damaged disks too, but not on swapped ones | Stricter. But a shard that says that it cannot list its writes ends the check, whatever the state of its disk |
| Two `Window` tests | Reserve the point first | Right. The command does so, `Pledge.ACopyThatMissedItDoesNotServe` demands the refusal, and the crashes and assertions are the same |
| `SlowNetwork.ProbesThatMeetAQueueGoOneAtATime` | Removed | Right. It tested the overlapping checks, which are gone |
| `SlowNetwork.SixtyNodesGiveTheirVerdictsPromptly` | Replaced by a limit on probes, on a faster network | Less strict. On `b8d4253` the old test's cuts are 63 ms old at the median and 178 ms at p99, against its limits of 50 and 90 ms. No document promises those. Its limits on holds are promised, and still met (under 2 ms, and 0.82% over 1 ms), but the new test left them out |
| `DeposedSite.KeepsItsLastWritesInTheJournalUntilItHasListedThem` | More and smaller writes | Right. It still demands every byte written, and the list now needs room |
| `tests/audit/promotions.py` | No node may take writes to a withheld volume | Right. `keep_copy` demands that just the detached databases are withheld. It tries only the `@stale` name on each node, not the plain one |

The limits on holds have since been added to the test of sixty nodes.

### The runs, on `934e204`

Each ran once, and **every audit passed**.

| Where | Audits | Writes | Reads | Reports | Images |
|---|---|---|---|---|---|
| Separate machines: the three runs of the third check, each with both groups | 6 | 1.33 million | 284,000 | 22,700 | 251 |
| One machine: seeds 9016, 9035, 9042, and 9200 to 9253 but for 9250, which was not reached | 56 | 1.97 million | 471,000 | 42,700 | 202 |

The rounds on one machine ran six at a time beside [chaos](chaos.md#on-934e204), at a load average of
110 to 170. Run 1 also passed on `b8d4253`.

Two results are as before, and within the exceptions of the guarantees:

- A source machine without power for 36 s cost 37.9 s of lag with the default, and 0.76 s with
  `mirrors = "on"`. So on these machines only the latter keeps P2 with one machine away.
- Power cuts took up to 46 answered writes in a run, none of them flushed.

## The fifth check

Its author wrote none of the product, but for the two cures below.

### The hand-over to a second copy

Its design admitted two gaps. With real processes, each lost a write that had been confirmed with FUA.

| Steps | What was lost | Cure |
|---|---|---|
| A promoted owner gets an empty disk, and cedes while etcd is down. The heir is killed. The lost disk is put back, and etcd starts | That disk served, since etcd's note still fitted it. Its new writes went when the heir returned | The owner moves the note to the next era before it cedes, so it needs etcd for that |
| The old source rejoins and catches up. The owner loses its disk, the standby falls silent, and `--without-node` is given | All since the promotion, though the standby had it. Nothing said that the standby had not been heard | Refused, unless `--without-standby` gives that image up too |

`tests/test_succession.py` failed on both before the cures. Two things remain:

- Nothing at the source remembers that the other site has rejoined, so `--without-standby` is the
  operator's word.
- By reading: if the owner dies between revoking and ceding, a later restore that loses nothing goes
  on in the old era, and etcd refuses it. The standby's image is then whole, and can be promoted.

Our first simulated test passed without the cure: the command was still running, and told the old disk
of its heir. Rehearsing on separate machines showed a fault of the audit. It did not know a node by
`nbd_address = "0.0.0.0:..."`, and so called a struck host spared. Our first cure took every Unix
socket for the first node's, and seeds 9311 to 9316 failed for that.

The rounds now also reload with a node struck in the middle, and take a promoted node's disk. That
found two more things:

| Finding | Cause | Outcome |
|---|---|---|
| The hand-over worked, but `promote` failed, in 3 runs of 12 | The leader answered while it still stood in, and that hid the heir | Mended. `Succession.EndsWellThoughTheLeaderStoodInForTheOwner` failed before |
| Seed 9314: a standby node was killed 0.56 s into a reload, and 14 reports said "not promotable" | We infer that the reload had its partner away, as commits go on without a copy that is being reopened. Polling showed such a copy in each of 8 reloads, for tens of milliseconds. 20 more kills missed that moment | At first excused in the audit, which made it less strict; that was taken back. Mended: commits wait 0.5 s for a copy that has just left. `Reload.NoCutIsCommittedWithoutAStandbyCopyThatIsOpenedAgain` failed before, on three seeds of four |

### Fault tests that were changed since `51e9e90`

The verdicts come from reading.

| Test | Change | Verdict |
|---|---|---|
| `Recovery.RecordsBeyondATornOneNeverComeBack` | Zeroes the payload, in place of flipping a bit | Right. One bit is now mended, so it no longer tore the record. The assertions are the same, and `LastSync.*` tries a tear at every byte |
| The store's model | Half its power cuts also flip a bit of the last sync | Stricter. A refusal is allowed, but not a silent loss |
| `flip-bit` | Also without power, and in what is not written back | Stricter |
| `DeposedSite.KeepsItsLastWrites…` and `SaysSoIfItsBacklog…` | Pass the promoted site's status | Right. The command does so. The faults and assertions are the same, and the first also demands the status line |
| `salvage_all` | Compares if a shard cannot list its writes; gives up if the epoch has changed | Stricter, as the fourth check asked. A byte may be left out if the promoted site had it at any time in the epoch, which a comparison under load cannot better |
| `handover.cc` | Gives `--without-node` wherever the status advises it | A little too loose. A sound disk that was wrongly called lost would be succeeded, and no longer stop the run. It now needs a disk that was harmed. The oracle still excuses no lost write |
| The oracle, on a half-restored cut | Judged by when it was taken, not by when it commits | Stricter. Its content went unchecked. Each byte must now be from before or after the restore, and no drill or status may pass it off |
| The oracle, on withheld volumes | By id | The same check |
| `Restorer` | Counts abandoned volumes as withheld; a later plan ends an earlier excuse | Right. The second is stricter |
| `Mayhem::mend` | A lost neighbour must have held a tail; a removed shard must have met a promotion | Stricter, as the third and fourth checks asked |
| `check_who_serves`, in the audit | Tries both names of each volume | Stricter, as the fourth check asked |
| `Changes.RequestsKeepTheirOrder…` | Writes while the node is reloading, not while it refuses to open | Right. That state is gone, and the order is demanded as before |
| `Reload.OtherHostsDoNotStop…` | No write waits 50 ms on any host, in place of a hook on one | Stricter. With etcd at 50 ms, a restart cannot pass |
| The rules `an-ended-export-stays-ended` and `a-stop-ends-its-connections` | Removed with the switchboard | Right. Both their tests remain, unchanged |
| The cuts' `Site::restart` | Starts the node's cuts on a network that may be a tunnel | Right. No fault or assertion changed |
| The oracle reads a copy without its marks of restores | | Right. A half-restored image is still judged by its bytes |
| `Loans`, in `Mayhem::mend` | A node's own disk may be called old, if the shard first served on a lent one | Right. The stop is then true, the excuse needs that first start, and the group must still catch up |
| `Restorer`, on a plan with no image | Agrees only if no cut of the epoch held the shard | Acceptable. It looks only at the part that has the shard's name, so a shard without one is always excused |
| The oracle, at a promotion | An added volume of zeroes may count as absent | Right. Only if the cut is older than the volume's first sight and than any time when it was all zeroes |
| `PausedCopy.DoesNotOffer…` | Twenty seeds, the odd ones with a stall | As strict. The even ones run the old case, though not on its seed |

### The runs

Each seed ran once on each build, four at a time, at a load average of up to 100.

| Build | Where | Passed | Writes | Reads | Reports | Images |
|---|---|---|---|---|---|---|
| `3eb6c64` | One machine, seeds 9401 to 9448 | **42 of 48** | 1.84 million | 448,000 | 32,100 | 165 |
| `3eb6c64` | The same with the audit mended, seeds 9451 to 9474 | **23 of 24** | 963,000 | 226,000 | 18,700 | 86 |
| `3eb6c64` | Separate machines, runs 1 and 2 | 4 of 4 | 861,000 | 193,000 | 14,600 | 158 |
| `2031122` | One machine, seeds 9601 to 9636 | 36 of 36 | 1.71 million | 406,000 | 27,300 | 128 |
| `2031122` | Separate machines, run 3 | 2 of 2 | 499,000 | 106,000 | 8,500 | 88 |

No image, read or reported lag was wrong, and no flushed write was lost. `--single --seconds 6` passed
19 of 19 on both builds. Its lag peaked at 2.6 s, and a failover lost at most 0.03 s.

| Seeds | Failure | Cause | Outcome |
|---|---|---|---|
| 9440, 9464 | One report said "not promotable" | The product. A standby node was killed while a reload had its partner's copy open again, which could not yet say what it held | `6ca230f` holds the answer for up to 0.3 s. A slower reopening would show it again |
| 9409 | A switchover was refused, with no cause | The leader still stood in for a reconnected node. The refusal was right, and the audit had asked too early | The status now gives the cause. The audit demands that no stand-in is left |
| 9415, 9423, 9442 | The salvage lacked 4 to 7 sectors | The audit. After an heir, salvage compares. The record shows zeroes there at the old source, and the promoted site's load zeroing them too | The same check now runs before that load, as after `--at` |
| 9441 | `promote` found no heir | The audit. That node had died before the promoted cut | It asks for none after that disaster |

Somebody else checked the changes for 9409 and 9415, but not yet that for 9441. With the mended audit, the five seeds
that were its own fault passed. The fault of 9440 came in 2 of 72 rounds, so 36 that pass show little;
`Reload.TheStandbyStaysPromotableWhileItsOnlyCopyIsOpenedAgain` holds it.

The separate machines were those of the third check, with both groups.

| Run | Faults |
|---|---|
| 1 | Single power cuts and pauses in each site; an isolated node; a reload; a wiped machine of each site, with its etcd member; a source without power for 36 s; a rolling disaster |
| 2 | 29 random power cuts of machines and sites, and 5 one-way partitions, in 140 s; a power cut during a reload; a promotion while the source is only cut off |
| 3 | As run 1, and power cuts of each whole site |

| Peak lag, s, in runs 1 and 3 | Mirrors on | Default |
|---|---|---|
| A source machine away for 5 s | 0.8 to 2.7 | 5.4 to 6.0 |
| A source machine without power for 36 s | 0.8 to 2.0 | 36.6 to 37.4 |
| A standby machine away for 4 s | 1.2 to 2.7 | 1.1 to 2.7 |

So on these machines, still only `mirrors = "on"` keeps P2 with one machine away. A power cut during a
reload cost 5.0 s even then, for an absence of 3 s: a shard has no mirrors while its volumes change.
Power cuts took up to 43 answered writes in a run, none of them flushed.

## The sixth check: real disks

Its author wrote none of the product. The promises had grown: every answered write outlasts a power
cut, a bad block is mended, a sick machine holds nobody up, and `promote` fences what it reaches. The
rounds only killed processes, so they could show little of that. Now each node has an ext4 device, and
`hardware.py` cuts the power of nodes and sites, makes machines sick, and swaps volume files. Half the
disasters are power cuts. The record may hold no answer to a request sent after `promote` returned.

### The runs

Each seed ran once, on 32 shared cores at a load average of 40 to 250.

| Build | Seeds | Passed | Failed |
|---|---|---|---|
| `98284bb` | 11 to 22 | 11 | 15 |
| `dec5074` | 101 to 110 | 8 | 102, 104 |
| `0c282d6` | 201 to 209 | 9 | |
| `0f5c3d4` | 301 to 306 | 6 | |
| `810e370` | 401 to 403, 421 to 425 | 7 | 421 |
| `5ecf25a` | 501 to 503, and the round of `test_audit.py` | 3 | The latter |

No image, read or reported lag was wrong, and no answered write was lost.

| Seen in | Failure | Outcome |
|---|---|---|
| Seeds 15, 102, 104 | After rot or a swap in one source file, one read got `EIO`, though both other copies were sound. In the two that we traced it came within 0.5 s, and the same read was right 0.1 s later | The product: a read got one round of mending. It now gets four. Not seen in the rounds from `0c282d6` on |
| Seed 421 | The standby said "not promotable" for 0.9 s. One node had just been starved, and status showed every copy in step. A reload began, and another node was killed 0.9 s into it | **Open.** The log has the first node's copy in step only 0.4 s after status did. It may have lacked the last cut, or been opening again, which the guarantees allow for |
| `test_audit.py`, seed 2 | **P2.** With 20 ms added to what the source's leader sends, no cut completed for over 30 s. It kept the lead, and status blamed another node | **Open.** By hand, in 35 s, that leader gave lags of up to 10.1 s; a follower 0.2 s; and a leader at 5 ms 0.5 s. The test had passed once on an earlier build |
| By hand | After 10 s of writes with the link down, `restore` said that it loses "at most the last 47 ms of writes before west-0 last heard from it" | The plan now adds all that was answered since |
| By hand | The lab's `fill` never ended on XFS, which refuses to allocate all that it calls free | The lab now halves its step. The case ran on ext4 |

`--single --seconds 6 --seed 1` passed **26 of 31** on `dec5074`. Losing a standby machine took the lag
past its limit of 5 s five times, to between 6.1 and 14.7 s. The load average was up to 250, and in the
two logs that we read the standby called its disk slow. On `0f5c3d4`, at a load average of 45, those five
peaked at 0.7 to 2.4 s. Build and load both differ, so that does not prove the cause.

27 cases by hand passed on `0f5c3d4` or `810e370`, each reading back what it had written:

- rot during an outage, a new standby disk, a restore and a repair; in all three copies; under small writes;
- volumes that went back, with and without their checksums, or changed places; an old journal;
- a bad sector after a site's power cut; half a write over TCP; a removed name; an old export name;
- a disaster in a first copy; a promoted site lost in a rejoin; a promoted disk lost while alone;
- a moved database and a typo in the file; a site and an etcd from a snapshot; full disks; an older image.

A wrong guess: an adopted file differed just after `rejoin` returned. The committed cycle zeroes and
rewrites it, and within a second it was whole again.

Not checked: slewed clocks, expired certificates, etcd's alarm and stale reads, upgrades, separate
machines, P4's times, and P2 with the default `mirrors = "auto"`.

### Fault tests that were changed since `6d39f35`

The verdicts come from reading, but for the first row.

| Test | Change | Verdict |
|---|---|---|
| The rigs of the mirrors and the history | Waited for the first config | Too loose, and taken back. It hid two failures. One was the product's, and is mended. In the other the test's own probe never stopped writing; ending it before the comparison is right |
| The simulator's rot | Only under writes of multiples of 16 bytes | Too loose, and taken back. It hid wrong bytes, which are mended |
| `has_lost_blocks` | Any bad block excused a group that did not recover | Too loose. It now needs the same block bad in every copy |
| `Hosts::is_damaged` | True of every node once a source's volume was struck | **Too loose.** Checks that spare a damaged disk then spare all |
| `Restorer::has_lost_both_copies` | Any promoted site without a standby may find no image | **Too loose.** Its reason is a copy that missed the promoted cut, but it does not require one |
| `Cuts.ACutIsDecidedThoughTheLeaderFallsSilent` | 2 s, not 350 ms | **Less strict.** A node may now vouch late, but nothing derives the new limit |
| `test_sick_source.py` | No longer demands that a slow disk gets no stand-in | Less strict. `SickMachine` in the simulator still does |
| `cut-power-with-a-bad-sector` | Spares a recovery's sync | Narrowed after a seed failed. That sync has no parity, which the store's format now states; the guarantees do not |
| `Mayhem::mend` | Restores a shard that stopped as old after etcd forgot its seal, or after its disk was swapped just before a promotion | Acceptable. Each needs its fault, and the first is new to the sweep |
| The salvage's checks | Skipped if it holds a mark, on a damaged node | A little too loose: the other blocks go unchecked |
| `Succession.*` | Replaced by `SecondCopy.*` | Stricter where they overlap. Two have no successor by name: a lost disk that nobody running knows of, and a site without etcd and every disk |
| The barrier, the deputy, the toll, replaced cuts, the shortcut, batches that may wait | Removed | Right: the mechanisms are gone. No test kept the limits on a cut's age under a slow leader |
| The oracle and the audit, on plain writes; `LastSync`; the store's model; `OneMachine` | No excuse for a power cut; a sector, not a bit; 1 s, not 5 s | Stricter |
| Eight or so waits for a start | Up to 6 s longer | Right. A start now waits 5 s for a silent standby |
| `Site::measure`, and the simulated client | A write may wait for its own disk | Right. The limits are the same |
| The flipped bits of `test_disks.py`, `test_verify.py` and `Verify`; `Identity` | Staged so that no parity or checksum mends them; a true copy is accepted | Right. The same refusals are demanded |
| `Promotion.KilledAtEachStep…` | Expects a complete cut, if there is one | Acceptable. It is still one exact cut, but taken from the product's status |
| `Shipping.ANodeMayReturn…`, `kOnePair` | The link is held down; the spool is off or bounded | Acceptable. They keep the old cases, but that bound on disk use does not hold for the default spool |
| The tests of SIGHUP, of a blind `status`, and of restarts on a file | Replaced, as the group holds its config | As strict |
| The audit's client over TCP | Reads another's lane on its own connection | Right, by the new rule for TCP writers |

## The seventh check: two images, references and rejoins

Its author wrote none of the product. The audit could not have seen a wrong reference, since no byte of its load
came twice. Half its writes are now cut from one stock of noise, base64 and zeroes. A round may also cut the power
of a standby that is staging on a slow disk, and of a promoted node in the middle of a rejoin.

`--two-images` plays rounds with no mirrors. One or two hosts are left behind, and then come power cuts, sick disks,
bursts, drills, rot and swaps. A round ends in either image, with salvage and a failback, or in a restore of the
hosts. Promotions and restores are interrupted by power cuts. The whole image, with what its promotion set aside
laid over it, must be a right newest image.

The audit had two excuses that no document states:

| Excuse | Now |
|---|---|
| Any "no answer in time" excused "not promotable", so P5 went unchecked whenever a standby node was paused | Only the silence of a node that no fault struck. The guarantees say so |
| No reported lag bound a withheld database | The whole image's lag does |

### The runs

Three at a time, on 32 shared cores at a load average of up to 100.

| Build | Usual rounds passed | Rounds with two images passed |
|---|---|---|
| Two images, just before they were merged | 4 of 6 | 10 of 13 |
| `5c0a8a1` | 6 of 6 | 8 of 9 |
| `34f7c75` | 7 of 7 | 13 of 13 |

No image, read or reported lag was wrong.

| Seen in | Failure | Outcome |
|---|---|---|
| Seeds 1001, 1102 | In a rejoin, with no fault, one status offered no image. A copy that was being opened again did not count towards the older image | Mended, and not seen since |
| Two images, seed 11; then by hand | A block rotted in one standby copy and was overwritten, so that copy kept a mark for the earlier cut. After `--image newest` the withheld volume gave `EIO`, and the mark went over the other copy's good block | `promote` now takes the copy that kept no mark. The same steps then read right |
| By hand, on `34f7c75` | The same, with another block rotten in each copy: `EIO` for two blocks that the other copy had right. `--image whole` read them right | **Open,** and among [the limits](../../docs/contributing/failures.md#bad-blocks) |
| Two images, seed 1, twice | The audit wanted a set-aside file for a volume that had not changed | Our mistake. Without a file, the volume is judged as it is |
| Two images, seed 107 | The audit counted lines of status, which names two stopped shards in one | Our mistake. It asks each node |

Not checked: separate machines, clocks, P4's times, the default `mirrors = "auto"`, a host left behind for a slow
network, a full disk with two images, and a disk lost in mid-rejoin. Lanes cover only the first few MiB of a volume,
so large trims and references far back are not reached.

### Fault tests that were changed with these features

The verdicts come from reading.

| Test | Change | Verdict |
|---|---|---|
| The lab's checker | Judges withheld databases by themselves | **Looser than it need be.** It takes the product's word for what is withheld, and no lag binds those databases. Only `--expect-all` objects |
| `Interrupted.*`, after a detach | First lose the kept cuts | Acceptable. The old assertions stand, on a rarer state. With kept cuts, `test_a_half_restored_partner…` now demands the exact content of the cut |
| `Mayhem::was_promoted_unasked`, `has_lost_neighbour` | Go by the reason of a stop, not its text | **A little looser.** Any witness of an old disk, and any lost tail, now excuses; before, only the one named |
| The simulated client | A read's 5 s run from the last mended block | Looser for a struck block, as the promise is. Stricter for every other request on a damaged node |
| `Codec.PageRefersBackToItsLogRecord`, `NoiseThatRepeatsIsCompressed` | Removed | Acceptable. References take over, but repeated noise in a volume that is not searched now costs in full |
| `Lossless.BadOrdersAreRefused…`, `TornCut` | Send batches as a node | Stricter on sender and ticket. The malformed comparison and its fuzzer have no successor |
| `ChangedVolumes.OneThatNeverCame…` | Cuts the link after the data has moved | Right. A restore now needs the link; the assertions are the same |
| `Site::expect_stall`, `StaleSeal`, `Detach`, `Lossy`, `TornCut.IsWithheld…` | Speak of the whole image, and of databases that go back whole | Right, by the new promise, and no looser |
| `Window.APromotionIsRefused…`, `Pledge.ACopyThatMissedIt…` | One sound copy serves | Right. The refusal is still demanded when no copy is sound |
| `test_mending.py` | Waits for staging to drain; the restore's new words | Right. The fault now surely lands on the only copy that the node has |
| `Layers` | Fills the second layer until the journal is full | Acceptable. The assertions are the same |
| `Loans`; a halted disk counts as a fault | | Each widens an excuse, but only with the state that causes it |
| `Hosts::is_damaged`, `has_lost_blocks`, `has_lost_both_copies`, the salvage's checks, forgotten seals, `Cuts.ACutIsDecided…`, `test_a_half_restored_partner…` | Narrowed, most as the sixth check asked | Stricter |
| `Judge`, `SickMachine`, the view's stall, `wait_until_at_rest`, the engines' settings | Follow new names | As strict |
| `test_map.py`, the mail that is lost | Kills the only standby node, in place of cutting the link | Right. The mail is now surely lost, and the assertions are the same |
| `test_watch.py`'s page; the oracle's removed entries of staging | A new field; entries of no length cut no cell | As strict; stricter, since fewer cells pass as marks |

### After the last fixes

On `788b6dc`, four at a time, **13 of 14** usual rounds passed (seeds 4001 to 4014), and 14 of 14 with two images
(301 to 314). They hold 2.0 million writes, 460,000 reads, 28,000 reports and 122 images. No image, read or reported
lag was wrong.

In seed 4013 the salvage seemed to lack 20 kB in 8 lanes. A standby node had missed the promoted cut, so salvage compared
its two shards, while the promoted site took writes. The record shows zeroes in all those bytes at the old source, and
the promoted site's load writing zeroes there too. So it lacked nothing, as in seed 9415. After that disaster the same
check now runs before the load, and the runbook names the case. That change has been neither run nor read by anyone else.
