# S3: a host that dies in an outage or a burst (open only where it was alone)

Neighbours keep a host's unshipped writes on their disks, up to 64 journals, so one that dies in a backlog is stood in for. The
case `host-lost-in-backlog` ends with a lag of 0.1 s.

The promise check's `known-alone` restarts the host in the outage first. That is the first row below. In each, the host's last writes
exist nowhere else, so P1 makes the whole image stand still. The newest goes on, and `status` names the host and the way out.

| The host died after | Why no neighbour has its writes |
|---|---|
| It started, and before the standby had caught up | A tail holds one incarnation, and begins where the standby is. |
| Its backlog passed the bound, or its neighbours' spare space | The tails were given up. |
| Both neighbours lost their tails in one backlog | The records have left the journal. |
| It lost a neighbour while etcd was down | It [had its tails released](h16-stall-uses-up-a-neighbour.md), to keep its writes going. |
| `mirrors = "off"`, or in a site too small | There are none. |

Only the first could be closed: the last run's tails would have to be kept and chained to the new ones, and the stand-in would have to
cross an incarnation, where a power cut may have dropped records that a tail has. It needs an outage and two faults of one host, and a
mistake there gives a wrong image, so it was not begun. `AHostThatRestartedInAnOutageCanDieInIt` is expected to fail.
