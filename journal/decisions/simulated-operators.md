# The simulator does what operators do

**Problem.** Testers found some 70 faults in 0.2.0 where two features meet, and 5,000 ordinary seeds had changed no shard's owner.
[The manual](../../docs/contributing/simulator.md) lists what runs now have.

| Question | Not chosen | Chosen |
|---|---|---|
| When a disaster strikes | As one more strike. Each chore would have to survive a new epoch at any step. | It ends the run: chores are killed, and the standby is promoted and read. |
| What a snapshot owes | To be readable at the end. A copy regains it from the other, which would hide N3. | Each copy is asked twice a second, and only the simulator's own deeds excuse an end. |
| When a refusal must leave clients working | Amid faults, where nearly everything is excused. | Also first, on a group with no fault. |
| An old machine | Its node on a copied disk. | A second machine with the same name and certificate, whose process runs on. |

## With a fix taken out

The switches were compiled into the few files concerned. That build had N3's in `Layer::covered`, and the tree has it in the recovery that calls this.

| Bug | Rule | Seeds that notice | They say |
|---|---|---|---|
| N3 | `a-layer-covers-its-graft` | Ordinary 56 and 85 | A copy has ended a snapshot. |
| N5 | `answer-under-a-lease` | 76 and 78 `--with replace-living-host` | The old machine answers. |
| N5 | `give-way-to-another-run` | None, in 80 s with that strike and some minutes without | |
| N31 | `restart-a-withdrawn-copier` | 1 `--with refusals`. No ordinary one in some minutes. | A request failed. |

## Loosenings taken back (K69)

| Was | Is |
|---|---|
| A drill's point could leave any shard out. | Only one that was outside the commits around that cut. |
| Writes were seen after widening. | Each must be one change as it was sent, in its turn, with no other byte altered. |
| Any file of marks excused its block. | Only until that block's place changes. |
| A move that was once expected excused a refusal of any later volume. | Only of those that exist while its command runs, and of none if it moved nothing. |
| `confirm` always had `--trust-etcd`. | Only once the plain word has not been enough. One scenario needs it. |
| The lab passed any withheld database. | A test must allow that, and one does. `tidemark-lab check` itself is unchanged. |

## Seeds

600 ordinary ones from 1001 ran to the end. Sweeps from 2001 and 5001 `--with moves`, from 4001 `--with rollback disaster` and from 1 were stopped early, and
their counts are unknown. Every failure was the simulator's. No seed was run again with only its mend, since the product had moved.

| Seed | Cause | Mend |
|---|---|---|
| 1075, 1462 | An armed crash fired while a strike swapped a file. The file was lost, or the disk stayed halted. | The strike disarms it. |
| 1425 | At a disaster, the standby's etcd had gone back and a half added node had never run. | No image is owed then. |
| 2178 | After a disaster the operator ran `promote` at a site that had not heard of its deposal, which confirms it. | It does not. |
| 2128 | A second copy still counted as an image after it had become a local copy. | It counts only until the standby commits. |
| 93 | etcd and every node forgot a handover, and the oracle did not. | It follows the owner that serves. |

**Not done.** The seeds of N93, N96, N114, K67 and K70 were not replayed, as each needs a whole build of its commit. No failure here was like those of N93, N96 or N114.
