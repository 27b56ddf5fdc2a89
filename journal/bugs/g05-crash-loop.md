# G5: a host in a crash loop held the whole image back

**How it showed.** A host that was killed again and again soon after its start took the lag to 32 s.

**Cause.** Each start unsealed by writing `ALONE`, and only then looked for mirrors. A crash in between left a key that nobody may stand in on, until
some later run lived long enough.

**Fix.** A shard that was mirrored starts under its seal. If the leader has not sealed it yet, it seals itself at the end of its journal. Its guard opens
new tails meanwhile, and swaps the seal straight for `MIRRORED`. After 0.5 s without two neighbours it unseals alone, as before.

That alone left the lag at 25 s if the host lost power every 1.5 s: silence takes 3 s to notice, so nobody ever stood in. A shard that seals itself
now gives the stand-in 0.4 s first.

**Not chosen.** Making a node stay up for a second before it unseals. That only moves the gap, and slows every restart. Backing off after a short run comes too
late: the first one has already left the key `ALONE`.

**Cost.** A start after a crash waits for its neighbours' handshakes, and for up to 0.5 s if one is dead. One that beats the takeover waits 0.4 s.

**Tests.** `CrashLoop.*`: kills and power cuts at the key's first change, at the first moment of serving, and at random.

## The stand-in seldom got its turn

`AsSoonAsItServes…` passed by luck: with power cuts, 7 of 20 seeds were over its limit of 10 s. The lag peaked at 5.6 to 19.7 s, against 0.1 s with kills.

The dead process's channel to the warden lingered for 3 s, and its last report kept the shard present. So nobody stood in during the 0.4 s, unless that channel happened to end then.
A node's first report on a new channel now replaces the old one. Those seven seeds peak at 1.6 s, and the test now also demands under 3 s.

That failed with 3.05 s when timings moved. In one life the leader sealed the key between the node's read and its swap, and a node that found a seal unsealed it at once.
It now gives the stand-in its turn whoever won that swap.

A seal that came just before the node's first read still got no turn, and `AtAnyMomentOfItsStart…` reached 10.8 s with four such lives in a row. A node cannot tell a seal's age.
But a key that still lists earlier tails shows that the last run died before the standby had what it inherited, and only then does it wait. A single crash costs no more than before.
