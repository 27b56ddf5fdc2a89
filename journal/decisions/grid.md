# Cuts that no sick host holds up

## The problem

In 0.1.0 one source host whose syncs hung, or that ran for 2 ms in every 500, stopped the recovery point of
every database. A cut was marked at the journal's head, which a hung disk never made durable. And each cut
was announced 15 ms ahead and given up after 200, which a starved host never met.

## Where a cut is marked

With durable answers, whatever is not durable has not been answered, so it may lie on either side of a cut.
The first design took the answerable position when the window closes. That needs a timer at the close, and
the check would have had to cover the replies between that position and the head. Any later moment is as
right, so the position is taken when the cut gets its number. The window and the check did not change at all.

The position may lie inside a write of several records. We first meant to round down to the head at the last
request, but a note that follows a write has no request, and the mark would then fall below an answered write.
So only writes of several records are listed, and every other position stands.

## A starved host

| Option | Result |
|---|---|
| Take it over, as if it were dead | Needs mirrors, and its volumes would be away though they still work. |
| Announce cuts 700 ms ahead | A host that wakes serves its clients before it reads the announcements. |
| A grid, and a leader that waits up to 1.5 s for late vouches | No shard ships past an undecided cut, so all 60 would ship a second late, in bursts. |
| The same, shipping past undecided cuts and naming them afterwards | The standby could then fold nothing that might still become a cut. Not built. |
| **A grid, and a leader that numbers cuts without the late host** | Chosen. |

The standby commits only a cut that every shard offers, so the leader's tally was never what made a cut whole.
It exists so that shards thin their backlogs alike. A number that one late host cannot use costs one cut.

Simulated, five nodes of which one runs for 2 ms in 500: the newest cut of all shards is never 1 s old, and
the others hear of each cut within 10 ms (`src/replication/cut/tests/late_test.cc`).

What went wrong on the way:

- The starved host holds all the requests that queued for it, in one window that its old exchanges make wide.
  The leader took that for the site's share of slow replies, and cut a third as often. It now ignores late hosts there.
- A short silence limit on the cuts' channel, meant to let a stand-in claim sooner, closed the starved host's
  channel in every pause. The limit stayed, and a new claimant displaces a silent one.

The grid also removed the timer at each window's opening, the lead that grew with late announcements, and
the replacement of failed cuts, which had given almost nothing by itself.

## A hung disk and a new channel

A test on real processes stalled for good when a standby copy, itself slow for a moment, turned the hung host away.
Each new channel first saves a memo in the backlog, on the disk that hangs. Skipping that for a standby that is
in step would put batch numbers in doubt after a crash. So such a shard seals itself at what it has answered, and
the leader stands in. That needs 2 s of a hung disk first, so a reset just as the disk hangs costs about 2.5 s of lag.

## On real processes

Five hosts on ext4, 2,000 writes a second, mirrors on. Every run shared 32 cores and one disk with compilers and
other labs, so none is a fair figure. The highest lag in seconds, with the sick host as leader; as follower:

| Fault | Load average 40 to 65, one run, an earlier build | Load average 110, two runs |
|---|---|---|
| Syncs take 400 ms | 0.20; 0.41 | 1.3, 1.7; 1.1, 8.2 |
| The disk hangs | 0.29; 0.47 | 0.5, 1.6; 1.8, 2.7 |
| Paused, and resumed | 1.20; 0.85 | 1.1, 3.4; 1.2, 2.2 |
| Killed, and started again | | 1.0, 1.1; 1.2, 4.8 |
| Runs for 2 ms in 200 | 1.8 to 13; 2.3 to 19, before it stayed sealed | 0.9, 3.3; 3.5, 9.4 |
| The same with `mirrors = "auto"` | | 6.1, 6.4; 2.8, 6.0 |

In the second column writes on sound hosts took up to 0.9 s. The starved host also gets more writes than 1% of a core
can serve, and nothing yet puts its cuts before them, so the target of 2 s is met only in the simulator.

## The deputy

The deputy was a second election, with its own failure detection of 2 s, and a dead or starved leader must now
be replaced within one. Building that twice did not seem worth it, so the deputy went; commit `9aac231` has it.

That has a price. In the model of [uneven machines](cut.md#when-messages-cost-time), 60 nodes at the peak, the p99
age of the newest complete cut is, over two seeds of 6 s:

| Leader's machine | With the deputy | Without |
|---|---|---|
| 1.3 times slow | 60 ms | 60, 69 ms |
| 2 times slow | 50 ms | 93, 98 ms |

On real machines the deputy shortened round trips by 10 to 15%. The build without it has not run on them.

## A leader on a slow network

The audit delayed the leader's packets by 20 ms. Every node's bound was then wider than even a patient cut may
hold, so no cut completed for over 30 s, and the leader kept its lead. It now resigns once no cut has completed
for a second and every other node's bound is over 15 ms. A lower threshold would pass the lead round a site whose
whole network is slow, and each new term would put the patient cut off by 15 s again.
