# Attacks on receipts, and on the word of an emptied standby

A second reader tried [receipts](../decisions/receipts.md) and [the rule for an empty standby disk](../bugs/w33-unconfirmed-source.md) on real processes, once each, on a busy machine.

| A source of two nodes with no mirrors, and the link down | Slowest write and read |
|---|---|
| No other fault | 0.03 s |
| The other node and one etcd member hang | 0.61 s |
| They are dead | 0.05 s |
| Then the other two members restart | 0.73 s |

So neither the link nor one machine held a write for good.

| Also tried | Outcome |
|---|---|
| Every process restarts, with the standby's etcd or both emptied | The source serves and the standby is promotable within 3 s, with no word from the operator. |
| Two nodes, link and etcd down, 20 writes, then a reset to a snapshot | All were answered. The old disk is refused, by its peer's note. |
| The same with one node | Five writes were answered before the lease ran out. **All five were lost, and `status` shows no problem.** [The manual](../../docs/limits.md#a-host-on-its-own) has that limit. |
| A site of two is promoted without etcd, and its other node then dies | **Writes are held**, and `status` advises `confirm`. The manual lists that wait. |

## Changed tests

- `Lease.IsNeededWithoutMirrorsToo` and the two `OldHost` scenarios demand more than those that they replace.
- `TwoImages.AHostOnASlowNetworkIsPartOfACutEvery16Seconds` keeps its limits, but its host no longer hears from its peers. It does not cover a slow host that does.
- `Observer.AgreesWithANewOne*` and `Shipping.CommitsGoOnWhenAnOldDisk*` gained a `confirm`, and check what they did.

## By reading

After [a break of etcd](../decisions/etcd-continuity.md), a standby node speaks for a dead partner only once commits have gone on for 2 s. So a source that restarts as a whole before that may need `confirm`.
