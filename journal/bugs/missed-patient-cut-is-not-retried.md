# S29: a host that had lost its peers could put the whole image over 30 s behind

**Found by** a tester (break2-1), on 06a9d14 and ff2fe9c, at load averages of 110 to 450. One host lost its site's nodes, and kept etcd and
the link. At 15 to 18 MB/s the whole lag reached 31 to 64 s, and once the checker found 39.5 s lost. No image was wrong, and the lag was true.

**The first change was no cure.** 618fe04 asked for a patient cut every 7 s, not 15, and the test then passed its one run. In the simulator, on f0cbeae, about
half of those cuts still reached no whole commit. With 8 ms more of jitter on the link, the lag peaked at 37, 38 and 15 s in three seeds.

**Causes.** Both were read from the simulator's trace.

| Cause | Fix |
|---|---|
| The leader makes no cut without the far host for a moment after a patient one, so that the standby has time. But a vouch that took over 200 ms made that host *late*, and a late host is excused from every cut. So later cuts came at once, and the standby leapt over the patient one. | A host that declines is waited for around a patient cut, though it is late (`cut/leader.cc`). |
| The far host hears the cut's number last. If the standby's commit of the others reached it first, it took that number for dead, and dropped its own cut. | A shard that is left behind still ships the committed cut (`lowest_wanted_cut`). The standby already let it join with that. |

With the first fix alone the three seeds gave 29, 15 and 36 s. Keeping the cut in the sender's list changed nothing, until the gate kept it too.
With both, four runs with 8 or 20 ms more of jitter peaked at 7 or 8 s.

**Test.** `BadPaths.ABusyHostThatLosesItsPeersMissesNoPatientCut` fails with either fix taken out. It replaces the test on real processes, which depended on the machine's load.

**Not chosen.** Timing patient cuts from the standby's last whole commit: in any backlog the leader would then ask for one a second.

**Cost.** The newest image now stands for the whole of that moment, about 0.8 s in 7. No format changes.

**A lead that did not show.** A backlog keeps only every 32nd cut, and a far host is in few. So with a burst or an outage as well, the whole image might stand until that backlog has drained. In one simulated run with light load, the lag was under 30 s half a minute after an outage of 20 s. Heavy load was not tried.
