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
