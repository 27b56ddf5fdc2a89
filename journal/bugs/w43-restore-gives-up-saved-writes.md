# W43: `restore` offered to lose writes that neighbours had saved

**How it showed.** In two ways, both in the simulator.

1. A lost host's peers had all restarted, so its stand-in waited for `confirm`. `restore` waited 30 s and offered a loss. Only `status` named `confirm`.
2. On a link of 30 KiB/s the saved writes had all crossed, and `restore` offered a loss 30 s later. The other shards were still draining.

**Cause.** 1: the command never asked the source's leader. 2: it counted only the lost shard's progress, though a cut needs every shard.

**Fix.** The inquiry takes the source's status. The plan repeats a stand-in's advice, and a new low of the site's backlog counts as progress.

**Not chosen.** Refusing until `confirm`: an operator whose etcd has gone back must not give that word. Counting what other shards deliver: under a live load that never ends.

**Tests.** `Lossless.APlanNamesTheWord…` and `Lossless.WaitsForATailThatCrossesSlowly`. The second shows its fault only with some timings.
