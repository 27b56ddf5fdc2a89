# 2,350 seeds from 99000001

They ran in blocks of 50, for 73 minutes of processor time: ordinary, `--with moves`, ordinary, `--with rollback`, and so on.
The first 400 ran on 71904550, the last 1,100 on 87546ad8, and those between on the steps from one to the other.

| `--with` | Ran | Failed |
|---|---|---|
| | 1,200 | 2 |
| `moves` | 600 | 1 |
| `rollback` | 550 | 0 |

They checked 707,935 cuts, 4,017 promotions, 4,713 changes of owner and 1,227 rollbacks of a part. No failure was a wrong answer or a loss, and none was among the last 1,100.

| Seed | Cause | State |
|---|---|---|
| 99000345 | The product's. [`restore` waited 78 s for a stand-in that could not ship.](../bugs/restore-waits-for-a-stand-in-that-cannot-ship.md) | Fixed: `Lossless.AnotherShardsBacklog…` |
| 99000801 | The product's caution. A node with no shard restarted, so [its disk counted as new](../bugs/w33-unconfirmed-source.md), and a restarted source asked for `confirm`. | The product still asks. The simulated operator now gives it: `Confirmation.IsTheWayOnOnceANode…` |
| 99000882 `--with moves` | The same, after a start at which a node could open none of its shards. | The same. This route has no scenario of its own. |

The cause of [98000170](seeds-from-98000001.md) is mended too. Before a disaster's promotion, the simulated operator restarts a node that waits for a config with its earlier file.
That seed had already moved, so `Disaster.ANodeThatHadStoredNoConfig…` shows it.
