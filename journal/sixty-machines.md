# The customer's sixty hosts, on separate machines

## The question

One machine of 32 cores cannot carry 72 nodes at 150,000 writes a second: its cores are full, and [the writes queue](../docs/performance.md#at-the-designs-peak).
So it cannot tell whether the group holds that rate when each host has its own cores, nor what the lag then is.
Nor can it tell what a lost host, a burst and the rolling disaster cost at that rate. Those depend on the number of hosts in a cut, so fewer than 60 would not answer.
