# R4c: a frozen site of one host understated its lag (narrowed)

**How it showed.** A virtual machine that is frozen without knowing it loses that time on every clock. The simulator showed a lag of
under 1 s for an image that was a minute old.

**Cause.** The first argument said that nothing in the site saw the time pass. etcd did.

**Fix.** `node::LostTime` reads the `Date` header of each etcd member, and watches the host's wall clock. A jump ahead may be a freeze or
only a step, so it measures nothing: while the node is alone in its site, a lag that spans the jump is unknown. A file keeps the moment
over a restart.

**Tests.** `FrozenHost.*`, for both sites. `EtcdClient.ReadsAMembersClock` has a real member.

**Not chosen.** Adding the jump to the boot clock: a false one at the source would date cuts too late.

**Cost.** In a site of up to three nodes, two reads a second from each node to each member. A forward step of a wall clock makes a lone
host's lag unknown until the next commit.

**What is left.** A freeze of under about 2 s, and the half second after one. And a host that reaches no clock that ran on: it reads all
that it would have read with no freeze, so only a lag that is always unknown could be right in both runs.
`ALoneHostThatWasFrozenWithNoClockInReachDoesNotUnderstateTheLag` is expected to fail.
