# Four commands that misjudged what they saw

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| N174 | `move` of a lost host in a site of two gave up after 10 s, saying that its last writes "are on their way". | It counted only a fall of the site's whole backlog as progress, and the other host's grew. | For a shard that nobody serves, it also waits while the site is `catching-up`. | `Move.OfALostHostWaitsWhileItsLastWritesCross` |
| N174 | `drill start --at` listed volumes that were added after its point, whose exports were refused. | It listed the config's volumes. | Each copy names those that its drill lacks. | `test_a_drill_lists_no_volume_that_was_added_after_its_point` |
| N178 | A switchover to a standby that waited for disk space stopped all writes for 20 s, and was called off. | The state is `streaming` until a journal is full. | It waits, as for a backlog, while every copy of some shard wants space, and names the disk. | `Switchover.StopsNoWritesWhileTheStandbyWaitsForDiskSpace` |
| N181 | `verify` compared nothing if the standby answered the operator but not the source. | Each round waited for a cut that the standby never got. | The last round goes on without such a copy, and reports it. | `VerifyAlone.AlsoIfTheStandbyAnswers…` |

| Not chosen | Why |
|---|---|
| `move` counts the stand-in's own progress | Tried. Its writes cross in seconds, and their commit then waits for the other host's backlog. |
| `move` waits while the obstacle says "on their way" | It says so for ever while the standby has no etcd. |
| The drill goes by the cut that the config notes for each new volume | That is the last commit before the reload. Every point of a backlog lies after it, and lacks the volume too. |
| The drill counts them among its evicted volumes | A repeated `drill start` would then take the drill for partial, and replace it. |
| `verify` drops the standby after two misses, as it does a local copy | A standby that is only behind would go uncompared. |
