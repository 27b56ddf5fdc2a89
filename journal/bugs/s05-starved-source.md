# S5: a starved mirrored host held every database back

**Found by** the review of faults, and again by `test_sick_source.py` at a load average of 250. With a leader given 0.5 or 1% of a core,
the lag passed 25 s in 5 of 9 runs there, and three were still not stood in for at 32 s.

**Cause.** To step aside, the node had to hear from the standby that it was left behind, and then to seal itself in etcd. It was too
starved for either: its channels timed out, and it finished no handshake. Its mirrors' channels stayed open, so nobody took it
over. A seal in doubt was never tried again, and held its writes until etcd answered.

**Fix.** It only hangs up on its neighbours, and the leader takes it over as if it had died. It also does so when its writes have
waited 5 s while a neighbour says that its own are getting through; so an outage of the link stops no writes. A starved node no
longer goes alone for a wait that is its own.

**Tests.** `Starved.StepsAsideThoughItReachesNeitherEtcdNorTheStandby`, `Starved.GoesOnServingWhileTheLinkIsDown`,
`WithoutEtcd.WritesGoOnOnceAHostThatSteppedAsideIsWell`. In 10 runs as above, at a load of 300, the stand-in began at a lag of 5 to 10 s.

**Cost.** A field in the mirror protocol. A takeover needs both neighbours, where a seal needed one. With etcd down the host
steps aside in vain, until it runs properly again.

**What it broke.** The tester `break3` showed, 2 runs of 2, that a host with a quarter of a core stepped aside when the link returned after an outage: the outage counted as its
own failure to ship. A backlog that arose while no neighbour could ship either no longer counts. `Starved.GoesOnServingWhileTheBacklogOfAnOutageDrains` failed without that,
and the finder's script now passes. Nor does one while the link holds it up, where a
stand-in would do no better (`Starved.GoesOnServingWhileItsOwnBurstFillsTheLink`). That excuse ends with the channel, since it is by the channel
that it would hear of being left behind. Such a host still steps aside once the standby leaves it behind.
