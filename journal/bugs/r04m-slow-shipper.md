# R4m: a host that ships slower than it writes held every database back (the whole image: open)

**Found by** the redesign's notes. Each cut that it brought counted as progress, however late.

**Fix.** Only the source can tell its own slowness from the link's. A shard that is 5 s behind, works nine tenths of the time and
gains no ground says so in its batches (`ship/slowness.h`). The standby leaves it behind, and `status` names it. If it is starved and
mirrored, it then steps aside, and the whole image goes on too. A shard whose cuts bring no commit for 10 s is left behind as well:
a starved leader went on shipping cuts of its own old term for 22 s.

**Tests.** `Stragglers.*`, in the simulator and in `site`.

**Cost.** A field in batches and offers. A sound host whose burst outruns its own processor is left behind until it has drained.

**Left.** The whole image needs that host's writes, so it can keep up only if the host's writes are slowed or stopped. By what the node
can measure, it is no different from a sound host in a burst, whose writes must not wait. Neighbours could ship a live shard from their
tails, which was not begun.
