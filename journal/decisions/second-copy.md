# The second copy at the target

## The problem

One dead standby machine must not stop commits or a promotion, and data should cross the link once.

## Options

| Option | Verdict |
|---|---|
| The source sends to both | Doubles the link's load. |
| The first copy is a source to the second, with cycles by reference of its own | A target's applier stops at the commit, so the chain would need a second set of rules. |
| Relay, and catch up by replaying the first copy's journal | Covers only a gap of seconds. Any reboot then costs a full comparison. |
| **Relay, and catch up by a fuzzy copy of the changed extents inside the live stream** | One mechanism for a short gap, a long one and an empty disk; only the set of extents differs. |

Only the last was built. The set lives in memory, so if the leading copy restarts while its partner
is away, both are read in full.

The commit waits for both copies while they are attached. Otherwise a site disaster together with
one dead standby machine could leave a committed cut that no survivor holds.

## Owners

A promotion must name a copy that holds the cut, but under load the cut moves 40 times a second, and
a copy can fall out of step between the look and the swap. So a promotion pauses commits first. The
pause ends by itself after 10 s, in case the command was killed.

## A sick copy

A standby node whose disk hung or filled stopped all commits for as long as it lived, and a starved
one could end up with the only image. Failure was detected by silence, and a sick node is not silent.

| Who judges | Verdict |
|---|---|
| The source, by the age of its oldest unacknowledged batch | Not built. It cannot tell a sick copy from a congested link, and a second call to find out displaces the relay. |
| The partner, by a pulse from the leading copy | Not built. Ten messages a second for each idle shard, and the partner then needs a way to call the source. |
| **Each copy itself, by its disk's progress and its timers' lateness** | A starved process needs only one turn to notice and say so. It gives way only to a partner that says it is sound, so two slow disks do not swap the stream back and forth. |

A process that never runs cannot judge itself. The channel's silence limit of 1.5 s still covers that.

The first run on real processes failed for a hung disk, though the simulator passed: the journal
was still written from the loop, which then hung with the disk. The simulator delays only workers.

## The committed cut, without the link

Catching up reads the newest content, which is no cut, so a returning copy had an image only with the
next one. Sending the committed image *first* was the plan, but a link that drops halfway through a
long catch-up would still leave the copy without it. So the copy catches up as before, and is then
taken back to the cut, and forward again. That costs twice the uncommitted changes, inside the site.

My first version lent the cut only if the leading copy held no later one. One that other shards
lack never commits, so 1 of the first 7 seeds of the test stayed without an image.
