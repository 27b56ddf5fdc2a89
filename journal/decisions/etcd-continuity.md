# A key is evidence only if most of etcd has run without a break since it was written

**The problem.** K19, K20, K5, N104 and N82 had one cause: an etcd that was put back looks like one that lost nothing. Eighteen guards each compared etcd with some node's
memory. In the open cases every node with that memory is down or out of reach, so a nineteenth of that sort could not help.

## What can show a restore

| Sign | Verdict |
|---|---|
| The cluster's id, a random key, a lease | A backup has them too. |
| Raft's term and index | Members whose files were put back show the same (3, 66) as after a plain restart. |
| High-water marks on nodes | In K19 all who saw more are down. |
| A node's own restart | Tried for K19, and [undone](../bugs/promotion-repeats-on-an-empty-etcd.md): it barred ordinary failovers, and missed a node that slept. |
| **The members' start times** | Chosen. No member is restored without a restart. |

`process_start_time_seconds` in `/metrics` was read on one member of etcd 3.4.23 and of 3.4.16, with `--listen-metrics-urls` set too.

| After | Start time, on both |
|---|---|
| A second, a pause, a defragmentation | The same |
| A restart, `snapshot restore` | New |

The page has 146 kB, and took 4 to 42 ms on a busy machine. **etcd 3.5 was not run:** the conda-forge mirror at hand has nothing after 3.4.16. A member without the metric is never trusted, and `doctor` says so.

## The design

The key `continuity` lists the members' runs, and the revision of the last *break*, at which most had changed. [The format's page](../../docs/formats/etcd.md#keys-that-may-be-from-a-backup) has the rules.

| Choice | Rejected | Why |
|---|---|---|
| The few readers that need evidence ask for it. | A wrapper that checks each new connection | Every node would fetch `/metrics` for each of its eight connections to each member. |
| Read the list, then the key, then ask the members. | Key first | A second restore in between could set the break below the key's revision. |
| Only the leader notes a break, after it has marked the record. | Anyone notes it, and the record is judged by its revision | A commit rewrites the record 40 times a second, which would end the doubt unheard. |
| The leader's rewrites of a shard's key carry `rests_on`. | No takeover on a doubted key | Tails that nobody fences are lost when a neighbour restarts. |
| The owner writes a doubted key anew. | The leader voids it | That displaces the owner, and stalls its writes after each restart of etcd. |
| | The owner tells the leader that the key is right | Its own swap may still be on its way, and the next leader would not know. |
| `--trust-etcd` is stored in the key, and ends with the next break. | In each node's memory, as before | It lasted until that node restarted, and so covered later restores too. |
| Most members must have run on. | Any one | One that lagged can lead two that were put back. |

A step of a host's clock changes the start time that its member shows. So a connection reads it again every 30 s, and the step counts as a restart of that member.

## Guards that it ended

| Guard | Scenario that passes without it |
|---|---|
| A seal needs a node that has run all along, and stand-ins hand that watch on | `StaleSeal.LetsNoCutPassThoughItWasBrokenWhileItsPeersWereDown` |
| Peers copy a silent shard's position from etcd every 250 ms, and a node that unseals waits 1 s for that | `StaleSeal.LetsNoCutPassThoughItWasBrokenOutOfEveryPeersReach` |
| The leader voids every key when a serial falls | `MirrorRule.KeepsThePromises/EtcdGoesBack` |

The others stay.

- `wire::raise`, `refills`, `Ballot`'s larger quorum, `CapKeeper`, `ForgottenDetaches`, `fenced_under` and `owed` put back what etcd has lost. Doubt alone cannot.
- A peer's later position still voids a seal, and the note on going alone feeds that. They are proof, and so outweigh a wrong `--trust-etcd`.
- The six repairs of ownership have since given way to [a vote](votes.md).

## Cost

No write waits for any of it. The leader makes 16 calls a second, a mirrored shard one more plain read a second, and a stand-in four more with each check of its seal.

If most members restart at once while a node is away, `promote` may need `--without-node`, and a stand-in `confirm --trust-etcd`. An etcd of one member pays that at each restart.
In return, a stand-in no longer waits after all *nodes* have restarted beside an etcd that ran on.

**What remains.** Members whose machines are reverted with their memory keep their start times.
