# What testers tried of the changes for speed

Two testers who had written none of it tried 138152ab on real processes for half an hour, on a crowded machine. Neither saw a lost write, a mixed image, an understated lag or a crash.

## The tester of backlogs

Eighteen labs each ended in a promotion, many in mid-drain, and four went on to a rejoin. Hosts were killed, isolated, drained, moved or lost power in a backlog, with second faults, trims and growth.
Leaders stalled while their successors were killed, paused or isolated: commits stopped for 5.5 s at most. One lab had nodes of 0.3.0.

It found [N352](../bugs/heir-that-nobody-heard-of.md), and [two more ways to lose a backlog's cuts](../decisions/cuts-in-tails.md#the-steps-that-are-left).
Once, in a site of two hosts, the third voter at the promoted site did not rule an heir out.

## The tester of the write path

| Promise check, with a round trip of 2.4 ms in the source | Result |
|---|---|
| `handovers`, `races` | Passed |
| `power` | After both sites lost power the source waited for `confirm`, which the changelog lists and the check does not expect. With that word, a new seed passed. |
| `outage-handovers` | No verdict: it was cut off. |

| Change | Faults, with every byte checked | Result |
|---|---|---|
| Small batches to both mirrors | Eight owners were wiped or lost power beside a slow, hung or absent host. | The heir had every answered write. That small batches were sent was not confirmed. |
| Calm checkpoints | Eleven power cuts, a journal of 4 MiB, and disks of up to 40 ms | Passed |
| Many batches in a turn | Thin, lossy, jittery and one-way links | Passed |
| Swaps to etcd's leader | That leader was paused, killed or parted. | The lag stayed under 0.8 s. |

Twice, at a load average of about 200, the whole image stood still after handovers, for 122 and 37 s. At 80 it did not, nor did 0.3.0. It is listed under N307.

## Not tried

The far host's probes, the unpaced move, the anchor at a handover and [N356](../bugs/restore-believed-an-old-seal.md) came later. Nor did they try full disks, large sites, a small MTU, or volumes that are added or removed in a backlog.
