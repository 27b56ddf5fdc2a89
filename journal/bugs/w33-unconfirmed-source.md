# W33: a source that starts with the link down serves, though it may be deposed

**How it showed.** A review cut the link, promoted the standby and started the old source. It took mail, and `status` had no doubt.

**Why it still serves.** To that node, a promoted standby behind a dead link and a plain outage look the same. Waiting would
fail writes because of the link, which P4 forbids.

**Fix.** It already asked its peers, etcd and the standby's copies, and a rejoin sets its writes aside. Now `status` also calls
each such shard unconfirmed, until the node has reached the other site once.

**Test.** `OldSourceDisk.OneThatStartsUnheardSaysThatItIsUnconfirmed`. It failed before.

**Three more parts.** A starting shard asked only its own two copies, and now asks up to four nodes of the other site. An operator's
`status` that reaches both sites passes a signed epoch on. A promoted site that starts unheard is unconfirmed too, as
`--image before-rejoin` may have deposed it. The tests are `DeposedSource.*`.

**What failed.** First, a node took a signed epoch from any request. Every survey then fenced, also within one site, and the test of a
half-fenced site's status no longer had one. Now the command gives an order.

**Cost.** `status` can change something: it fences.

**Why the rest cannot be fixed.** Take two runs that agree until the link fails and the source stops. In one the standby is then
promoted, which B15 allows with no word to the source. The source starts, and no message crosses. It sees the same in both, so it acts
the same. In the plain outage P4 makes it serve. A lease would make it stop in both. A third site as a witness would only move the
fault to its link, and the brief has two.
