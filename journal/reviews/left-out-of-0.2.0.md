# Built, and left out of 0.2.0

None of these had passed the whole test suite, so none is in the product. The patches are in `experiments/unreleased/`, with their own tests and journal files.
Apply `witness.patch` first: it has fields that the others need. They were written side by side, and conflict in the simulator.
The last runs in [the promise checks](promise-checks.md) that name these features were of the patched builds.

Two more patches, with fixes of handovers, restores and rollbacks, were merged after the release.

| Patch | What it does | What is open |
|---|---|---|
| `witness`, `witness-sweep` | A third etcd, and automatic promotion | 600 seeds passed with a witness alone. With automatic promotion 8 of 1,500 failed, and in seed 101380 both sites answered. Six are not traced. |
| `faster-drills` | A second thread that reads a drill beside the applier | It missed its targets. |
| `move-to-any-node` | `move --to` a third node | Seed 181 with moves fails. By reading, one race might give two owners. |

## The sweep

Of the 20,000 seeds from 71000001, 15 failed on commit fbefb49. Five were traced to the product and ten to the simulator. [Their record](../bugs/seeds-from-71000001.md) has each cause.
