# U2 and U3: a shutdown stranded a mount, and one waiting shard kept every database down

**How they showed.** With a volume mounted by hand, or a mapper that had been stopped, the node stopped before the unmount and
the host never went off. At boot, a shard that waited kept the node from being ready, and so the mapper from starting.

**Cause.** One `After=` did two jobs. It made the mapper wait for every shard, and it was the only link from the targets to the node,
which systemd ignores for a unit that has no job. Nothing ordered other mounts.

**Fix.** The mapper is no longer ordered after the node. `tidemark-devices.service` stands between the node and the targets, cannot be stopped by
hand, and at a shutdown unmounts and removes what is left. The mapper starts it with `ignore-dependencies`, so that order holds only for stopping.

**Not chosen.** An earlier `READY=1`: other clients' units rely on it, and no rule tells a waiting shard from a hung disk. The node's own `ExecStop=` is
not run while it is still starting. `blockdev@.target` would order a mount, but not try a busy one again.

**Test.** `test_a_host_with_a_node_that_is_late_or_frozen_runs_unmaps_and_goes_off`.
