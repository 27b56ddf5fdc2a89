# Thirteen seeds with moves that failed on 0.2.0 (N68)

**Found by** the promise check, in 3,000 seeds `--with moves` on 5491986c.

To replay them, compile that commit's `testing/` against the libraries in `build/release-0.2.0`. Twelve failed again. The causes are by their logs.

| Seeds | Cause | Now |
|---|---|---|
| 91000028, 91000525, 91000740, 91001328, 91002314 | An heir's disk was emptied just after the handover. Restored, it served under the old owner's export names. No old owner answered. | That fault has been fixed since. |
| 91002233 | etcd [forgot that an idle shard had gone alone](forgotten-going-alone.md). | Fixed, unless nobody hears from the shard (K20) |
| 91001221 | The heir hung, etcd went back, and the old owner answered a write. etcd was then put back again, to the handover. The heir woke and served without that write, which was set aside. | Open (K5): `test_an_heir_that_slept_loses_no_write` |
| 91000062 | The heir's disk was emptied, and its node hung. `restore` began before the old owner had heard of the handover, and succeeded with nothing to do. The simulated operator did not run it again, though status asked for that. | Not tried on the present code |
| 91001675 | A reload to one source copy met a handover, and the standby refused the heir. Status names the way out. | The simulated operator does not take it. |
| 91002389 | The simulated operator stopped a host for good and removed it, 12 ms before a shard was handed to it. That shard stayed unserved. | Not tried on the present code |
| 91001886 | etcd went back twice in a takeover. The owner stepped down, and the heir called its own disk old. | Not traced further |
| 91001566 | At a promoted site, the oracle did not find the planned cut on the second copy, so the operator never agreed to `restore`. | Not traced further |
| 91002461 | It ran out of processor time in the unoptimised replay. | Not traced |

**91001221 needs no `confirm`,** unlike [the rest of K5](forgotten-handover-and-a-changed-heir.md). An heir asks the old owner only if etcd's key lacks
the handover, and here the key has it again. It could ask whenever that node answers. That was not built: a sick old owner would then delay ordinary handovers.

## The last five, traced

Each failed again on 5491986c, with `testing/` compiled at `-O1`. That took 52 files, and no build of the product.

| Seed | Cause | Ended by | Scenario |
|---|---|---|---|
| 91000062 | `restore` asked the old owner in the milliseconds between its waking and its hearing of the handover. That said that it served, the emptied heir was silent, and so the command exited 0 with nothing to do. | It was still there. The inquiry now takes an owner for one that does not serve if etcd's key names a later one, and so waits for the heir. | `UnluckyHeir.ThatIsEmptiedIsRestored…`, which failed before |
| 91002389 | A reload removed the node that had just inherited a shard. Only the owner judged that, and it was stopped. | ca1f30d4: all nodes judge for it. | `UnluckyHeir.ThatHasStoppedIsNotRemoved…`, which fails on 5491986c |
| 91001566 | The second copy had slept since epoch 1. Its image was what it had served then, and the plan took that for the one promoted to epoch 3. So the oracle was right to refuse it: a real operator would have been given old data. | The rule `restore-no-image-of-a-past-epoch` | `SleptCopy.IsNotTakenForThePromotedImage`, which fails on 5491986c |
| 91001886 | etcd forgot a handover. The old owner took its key back, and fed the heir the 48 bytes that begin a run. Then the handover surfaced. The heir held more than the seal and called its disk old, and the old owner stepped down all the same. | [The old owner objects](o07-forgotten-handover.md), and [an heir that was judged old hands the shard back](forgotten-handover-and-a-changed-heir.md). | `UnluckyHeir.ThatTheOldOwnerHasFedPastTheSeal…`. Its heir does stop, and hands back. On 5491986c the same steps do not get that far. |
| 91002461 | A reload to one source copy met a handover, and the standby restarted. | Nothing: it is N140. | That of N140 |
