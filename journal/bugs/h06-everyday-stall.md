# H6: a healthy node was taken over for an everyday stall

**Found by** the study of tests that fail now and then. Pauses of 1.3 s gave a false takeover in 2 of 4 runs.

**Cause.** The redesign took the journal's write and the log off the loop, but it also aimed at a lag of 1 s.
So it took a node over after 560 ms of silence, and replaced a leader after 450 ms. That aim is withdrawn.

**Fix.** One limit, `site::kLongestStall` = 3 s, now stands for the silence of a mirror, a warden or a
standby, for a disk that hangs, and for a shard that can neither be mirrored nor go alone. A leader gets 2.4 s. Four things had
leaned on the short limits, and now have signals of their own:

- A shard hangs up on a neighbour that owes an answer for 0.6 s. Another neighbour costs little.
- A node that wakes too seldom for its cuts, but too often to be silent, seals its own shards. At 1% of a core that took 5 to 10 s
  in three runs, and on a machine at a load of 150 it twice did not happen in 30 s. I could not repeat that. The shard had been
  left behind, so that now makes a starved node step aside too (`Starved.StepsAside…`).
- A starved leader says so in its beats. With only the longer limit, `SickMachine…LeaderRuns2In500` had a
  lag of 3.4 and 3.7 s against its limit of 2 s.
- A new leader does not wait 2 s more for the shards of a silent one. That had delayed the newest image
  past the 6 s that `TwoImages.*` allow.

**Tests.** `EverydayStall.*`.

**Tried and taken out.** Letting a standby copy be late for 2.5 s before it calls itself sick. It needed the limit
of `SickStandby` raised from 1 s to 4 s. And by reading, when both copies' disks stall together, it is being sick
that makes the leading copy wait for its partner. A change of copy loses nothing, so it stays quick.
But under stalls of 1.2 s the two copies then refused the stream in turn, each before it heard that the other was sick. So a copy now
gives way only to a partner that confirms promptly (`StalledStandby.KeepsItsChannels…`).

**Cost.** A machine that falls silent (power cut, hang, cut cable) holds the recovery point for 3 to 4 s, where it was
under 1 s. A process that dies closes its channels, and costs what it did. `OneMachine` has the new limit for the
three silent faults only: within 1 s nothing tells them from a stall that ends.
