# Open bugs, worst first

Tests are in [tests/known_bugs](../../tests/known_bugs/README.md), and each was seen to fail for its reason unless its row
says otherwise. A name in CamelCase is in `scenarios.cc`, and the others are pytest's. The R4 rows come from the redesign's own notes.

## Lost data and wrong answers

| Id | Bug | Test |
|---|---|---|
| W40 | A group that has run format 2 keeps [a key of marks](w40-data-like-a-mark.md#the-key-was-no-secret-l19) that follows from `ca.crt`, so a crafted write is refused. | `test_a_group_that_had_no_secret_takes_any_write` |
| O7 | If etcd [forgets a handover](../attacks-on-the-handover.md#what-was-found) before the standby has it, and it surfaces later, writes that the old owner answered meanwhile can be set aside. | None |
| Lease | An old owner whose [clocks were frozen](../lease.md), and that wakes cut off, can answer stale reads for up to 3 s. | None |
| Sweep | `restore` can choose a copy that slept through an epoch. A local copy can differ after its database parted during a first copy. A node that cannot read its stored config can start on an older one. [Fixes exist](../left-out-of-0.2.0.md), and are not merged. | In the patch |

## The recovery point stands still, or there is no image

| Id | Bug | Test |
|---|---|---|
| S26 | [One machine's bad paths](t-bad-paths.md) hold the whole image back if its route to the other site is thin, at either site; and all commits, if its backlog trickles so that it is never left behind. The whole image also stalls if a host is over 250 ms from its leader, or loses large packets on every path. | `AStandbyNodeWithAThinRouteHoldsNoImageBack`, `AHostWithAThinRouteHoldsNoImageBack`, `AHostWhoseBacklogTricklesOverAThinRouteTakesAnother`, `AHostThatIsVeryFarFromItsLeaderIsPartOfACut`; `test_a_host_that_loses_large_packets_holds_no_image_back` |
| R4m | A host that [ships slower than it writes](r04m-slow-shipper.md), and is not both starved and mirrored, holds the whole image back. The newest goes on, and status names the host. | `AHostThatShipsSlowerThanItWritesHoldsNoImageBack` |
| R4k | [A trim larger than the free space](r04k-whole-image-on-a-full-disk.md) leaves the whole image unpromotable until space is freed. Status says so. | `test_a_trim_larger_than_the_free_space_leaves_the_whole_image_promotable` |
| H7 | If the source can hold [a volume that neither standby copy can](h07-volume-too-large.md), and no reload could ask them, its shard serves but does not ship. Status names the volume. | `test_a_volume_that_no_standby_can_hold_stalls_no_other` |

## Hangs and false status

| Id | Bug | Test |
|---|---|---|
| U6 | A [change of role](u06-role-changes-block-the-loop.md) reads some files on the loop, and waits there for a running job. The node's other shards wait meanwhile, for ever on a hung disk. | `test_no_change_of_role_uses_the_disk_on_the_loop` |
| H13 | At the peak, replication adds over 1 ms to a write's p99, and some holds pass 2 ms. So do a trim of 1 GiB (0.1 to 0.3 s) and another host's failure (11 to 57 ms). [Measured](../../docs/performance.md): one host at 13,500 writes a second adds up to 1.5 ms in a resync. One machine cannot carry the peak with replication. | `test_replication_adds_at_most_a_millisecond`, at a small size |
| H12 | [A write of 32 MiB](h12-large-write.md) may hold other replies for over 2 ms. The long steps that were found are gone, but it was not timed again on a quiet machine. | `test_a_large_write_holds_no_other_reply`, which a busy machine fails too |

## What fixes left

These are narrower, and have no test.

- `rejoin --without-node` is refused if that node died after the promotion, holding a withheld database. There is no remote copy until it returns. It was not traced.
- `promote --at` a point from before a finished rollback withholds that database.
- A source node ignores cores that its cpuset gains, until it restarts.
- [G8](g08-redial-storm.md): sixty hosts that start on four shared cores can take over 2 min, as handshakes starve etcd and the lead keeps moving. Two of its storms are gone, and the file counts the rest.
- The simulated operator does not take three ways out that the product names: seeds [6004378](../attacks-on-recovery.md#fresh-seeds) and [9001965](../attacks-on-the-handover.md#fresh-seeds-without-moves), and a lost file while the only other source node is being removed.
- A standby copy that was rebuilt [never regains its snapshots](../attacks-on-snapshots.md). `snapshot list` says so, and `status` does not.
- Between an interrupted [rollback](../rollback.md) and its next run, its snapshots can be deleted. After a promotion in the middle, `attach` would serve the mix.
- By reading, a promotion to an older cut [in the middle of a handover](../attacks-on-the-handover.md#what-was-found) can leave that shard with no salvage.
- A promotion that [overrules an earlier one](../attacks-on-the-handover.md#what-was-found) gives up writes, yet keeps that one's export names.
- An added volume's first copy [waits 5 s](../attacks-on-the-handover.md#tests-that-flipped-with-timing) for each 128 KiB with a block that no copy has.
- A config can [overtake a `reload`](reload-leaves-a-copy-behind.md) that spends over 10 s at the standby, and leave a copy there behind for a second.
- A host that is [detached before it has ever run](../attacks-on-recovery.md#fresh-seeds), in a group with no config yet, waits for a `reload`. Only its log says so.
- In the simulator, an unmirrored host 30 ms from its leader, with a read every 8 ms, held the whole image for 32 s. It was not traced.
- By reading, a batch of a local copy's catch-up can [overtake an earlier one](../attacks-on-the-data-path.md) from the journal. No harm was found.
- By reading, a `restore` gives up if the [local copies of four lost shards](../attacks-on-comparing-and-moving.md#a-restore-from-the-local-copy-later-cuts-and-faster-copies) answer, and then fail one after another. Nothing is lost.
- [G9](g09-starved-leader.md): on separate machines, a starved leader kept the lead while a third of the cuts failed, and a lost one cost 6.7 s of lag. Neither showed again.
- [S1](s01-uneven-standby-syncs.md): after its fix, one run at a load average over 100 still lost 20 s.

## Gaps in the tests

- [On a crowded machine](tests-on-a-crowded-machine.md), these failed in one run each, and not again: `test_backlog_and_half_filled_staging_open_whole`,
  `test_a_database_is_carried_back_to_a_site…` and `test_a_half_restored_partner_stays_closed…`.
- The simulator's reader of disks follows a journal's ring past its last frame. After a kill inside a sync it can count a cut that recovery drops, and so [blamed one `restore`](../attacks-on-comparing-and-moving.md#two-seeds) for passing over an image.
- [Seed 128](../attacks-on-comparing-and-moving.md#two-seeds) once ended in a restore whose sender had lost power. By reading, the run gave it too little time. The seed has moved, so that was not confirmed.
- With three or four labs on four cores, `test_leader_on_a_slow_network_gives_up_the_lead` failed 3 of 8 runs, which was not traced, and `test_cuts_commit_past_a_sick_node[hung-…]` 5 of 6, with starved standby nodes.
- Random simulated runs have no rollbacks, and missed the removal of three of eight rules of a handover. Scenarios hold those.
- The simulator's oracle sees writes only after they are widened to sectors. A unit test alone checks the merge.
- The lab's checker takes the product's word for what is withheld, unless it is given `--expect-all`.
- The service that moves a restore's data has no fuzzer, and the sanitizers have run on [only part of the tests](../real-software.md#sanitizers-fuzzers-and-two-cores).
- No tester attacked the last fixes on real processes: the history's turns, the link's silence, the starved copy, far hosts, `attach --even-if-mixed` and `rejoin --without-node`.
