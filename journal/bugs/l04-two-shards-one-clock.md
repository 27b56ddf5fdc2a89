# L4: a frozen host with two shards counted as two clocks

**How it showed.** In the simulator, a promotion gave one host two shards. It was frozen for a minute in an outage, and its cuts then crossed slowly.
The standby reported under 2 s where the oracle found 61.

**Cause.** The site's lag is the least figure that stands whichever one host is wrong. It took a shard's home for the host that had dated its cut.
After a promotion or a takeover that is another, so one clock vouched for itself.

**Fix.** Each copy reports the boot id that dated its cut, and the figure must also stand without that machine.

**Not chosen.** Going by the boot id alone. Nodes in containers share one, and so do clones of a running virtual machine. With no second clock the least
figure stands by itself, so that would have been weaker than before.

**Tests.** `FrozenOwner.OfTwoShardsCountsAsOneClock` fails without the fix. The one for a stand-in passes either way.
