# 400 seeds from 98000001

They ran on the merge of this release's fixes, near 0d6faa98, with the stricter oracle, for 11 minutes of processor time.

| Seeds | `--with` | Ran | Failed |
|---|---|---|---|
| 98000001 to 98000250 | | 250 | 2 |
| 98001001 to 98001150 | `rollback` | 150 | 1 |

They checked 117,047 cuts, 678 promotions, 523 changes of owner and 206 rollbacks of a part. No failure was a wrong answer or a loss.

| Seed | Cause | State |
|---|---|---|
| 98000161 | The product's. [A node that had never had data](../bugs/w33-unconfirmed-source.md) was no witness, so a restarted source needed `confirm` for no reason. | Fixed: `Confirmation.ANodeOfTheFirstSourceIsAWitness…` |
| 98001022 | The simulated operator's. A standby disk was emptied after its etcd had restarted, and the source rightly asked for `confirm`. | It gives that now, and the seed passes. |
| 98000170 | The simulated operator's, by the log. The only standby node restarted with an edited file before it had stored any config, and then the source was destroyed. The node says to restart it with the earlier file, which the operator did not do. | [Mended since](seeds-from-99000001.md) |
