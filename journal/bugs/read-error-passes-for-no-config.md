# A disk's error passed for "there is none"

**Who found it.** A sweep of the simulator. The tester of known bugs showed it on real processes, and the design review listed more places.

**How it showed.** A node could not read its stored config as it started. It took an older one from a peer that had missed a reload,
and served its shard without the volume that the reload had added.

**Cause.** `Keeper::start` took any error for "no config". A first fix waited 2 s, so a longer fault did the same.

**Fix.** The node waits as long as the fault lasts, and logs the cause and the way out. Meanwhile it does not tell other nodes that it has none.
A damaged config will not come back, so the node then takes only one that fits its shards, until every node has answered.

| Other place | What an error did | Now |
|---|---|---|
| `Provenance` | Unreadable stores counted as none, so a foreign folder was stamped | It waits |
| `check_last_volumes` | An unreadable store did not contradict an older file | It fails |
| `ShardDisk::exists` | A second copy was taken to have no disk | It is opened, which reports the error |
| The room that a reload needs | The shard's checks were skipped | The reload is refused |
| `find_missing_files` | The files count as missing, so the node asks for a later config first | Safe as it was |
| `remove_stray_pieces`, `KeptCuts::open` | Leftovers stay until the next start | Safe as it was |

**N99.** Such a node was then only silent in `status`, as it offers no service until it has a config. Its refusal of the call now carries the cause,
so every command shows it. Answering with a status was not chosen: commands would count a node that knows nothing.
The test is `test_status_says_why_a_node_cannot_read_its_stored_config`.

**Tests.** In `old_state_test.cc`: `AConfigThatCannotBeReadIsNotReplacedByAnOlderOne`, now with a fault of a minute, and `NorIsOneThatIsDamaged`.
