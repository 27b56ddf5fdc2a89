# System tests that failed once on a crowded machine

At load averages of 130 and more, where one sync could take seconds. Each was traced from its logs.

| Test | Cause | Done |
|---|---|---|
| `test_a_withheld_shard_outlasts_its_owners_disk…` | `restore` asked etcd once. | [Mended](reload-gives-up-on-etcd.md). |
| `test_certificates_warn_before_they_expire…` | A node took its first config just as a certificate was replaced. | [No test races the start](reload-races-the-first-config.md). |
| `test_no_cut_passes_on_a_seal…` | It took an exposure in the status for a shard that serves. | It waits for the export. |
| `test_cuts_commit_past_a_sick_node[hung…]` | A standby's disk was really slow, so it sent the stream to its partner. For that a hung shard needs a stand-in, which the test forbade. | It excuses a stand-in only after such a refusal of that shard. |
| `test_logs_warn_of_an_outage_but_not_of_a_start` | A standby's shard took 8 s to start, and the warning was true. | Nothing. |
| `test_a_database_is_carried_back_to_a_site…` | `rejoin` found no ready node for the shard in one site, and asked to be run again. The logs do not say which site, or why. | [Mended](carry-back-misses-an-outsider.md). |
| `test_backlog_and_half_filled_staging_open_whole` | Release 0.1.0 did not ship a write of the set-up. The guess, that slow syncs of the volume had made its journal overflow, did not hold with 3 s added to each. | [Traced](set-ups-that-raced.md). |

## Chaos beside a benchmark

Seed 5 of `test_chaos.py` failed in a whole run: a write took 2 s, where 1 s is allowed. No source node logged anything. In the same seconds the lab's etcd members
missed heartbeats and took up to 0.7 s for a request, and `test_control_rows_end_in_a_checked_image` ran beside it. That the benchmark caused the stall is inferred, and was not reproduced: six more runs passed.
`make test` now runs both files apart from the rest, with their limits and seeds as they were.

## Two tests of sick sources (K71, K54)

Each ran six times at a load average of about 200.

| Test | Failed | Cause | Done |
|---|---|---|---|
| `test_leader_on_a_slow_network_gives_up_the_lead` | 2 | Shards were left behind, yet the leader never resigned. Of the conditions for that, only one could be false: a leader did not look while it counted as starved, which lasts a minute after any stalls. Followers that are starved too do not take the key. That is the 60 s of K54. | Only present stalls keep it from looking. `BadPaths.ALeaderOnASlowNetworkGivesUp…` shows it. |
| `test_cuts_commit_past_a_sick_node[hung-leader]` | 2 | A standby node sent the hung shard to its partner, now for a starved processor and not a slow disk. The stand-in was needed. | The test excuses both kinds of refusal, still only of that shard. |
| The same | 2 | Both standby nodes were starved for over 30 s, and passed the streams back and forth. | Nothing: that is three sick machines. |
| The same | 1 | The run left no logs of it. | Not traced |

## A superblock that was to overflow later

`test_a_store_that_its_superblock_stopped_opens_whole` gave 0.2.0 as many volumes as fit, with 400 bytes to spare at the standby. In one crowded run a standby copy needed 5,400 more, and stopped before
the first image, for which the test waited. What it had stored is not known. The test no longer waits for that image, leaves the source 2.4 kB, and demands that some writes were answered. With 9 kB it took ten times as long.
Its six nodes each open 1,410 volumes, and it ran beside the guests' boots, where it failed twice more. So it now has cores of its own.

## A reload that waited for what only it could bring

`test_a_shard_that_was_added_after_its_promotion_passes_for_no_lost_disk` failed now and then, and the cause was in the product. `reload` hands a config to the standby's nodes in turns, and after each waits until
no shard is starting that was not held up before. The shards of a deposed site that had only just started named no problem yet, and could not start until the reload had signed the epoch. So it gave up after 60 s, and a second one worked.
It no longer waits for the shards of a site that is still in an earlier epoch.

## A disk that was not as full as its test said

`Regained.ASourcesStatusWarnsOfWhatALocalCopyLacks` left a node half a journal less than regaining needs, counted before its restart. With one seed two of its three snapshots were regained all the same, so the node must have freed that much.
The test now takes whatever is freed, and checks the same.
