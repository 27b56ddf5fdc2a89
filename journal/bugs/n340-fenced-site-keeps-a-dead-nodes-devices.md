# N340: a fenced site kept the devices of a node that was down

**Who found it.** The tester of clients.

**How it showed.** A source node was down while its host ran, and the standby was promoted. The site was fenced, but that host kept its devices and its targets, so an engine would hang there.

**Cause.** While its node is away, the mapper asks the rest of the site. It looked only for another node of that site that serves its volumes.

**Fix.** It gives up every volume once the site's newest epoch names the other site as the source. At least one node must have had its record from etcd or a leader since it
started: one that has only its disk may have missed this site's own promotion. A drill's devices are not affected.

**Test.** `Elsewhere.AHostGivesUpEveryVolumeOnceItsSiteKnowsThatItIsNoSource`.

**Cost.** None. A host that reaches no node of its site still waits.
