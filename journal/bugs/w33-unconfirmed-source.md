# W33: a source that starts with the link down serves, though it may be deposed

**How it showed.** A review cut the link, promoted the standby and started the old source. It took mail, and `status` had no doubt.

**Why it still serves.** To that node, a promoted standby behind a dead link and a plain outage look the same. Waiting would
fail writes because of the link, which P4 forbids.

**Fix.** It already asked its peers, etcd and the standby's copies, and a rejoin sets its writes aside. Now `status` also calls
each such shard unconfirmed, until the node has reached the other site once.

**Test.** `OldSourceDisk.OneThatStartsUnheardSaysThatItIsUnconfirmed`. It failed before.

**Cost.** None.

**Left open.** A promoted site that awaits the rejoin is not called unconfirmed, though `--image before-rejoin` could have deposed it.
