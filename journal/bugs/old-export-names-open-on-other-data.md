# An old export name opened on other data

**Found by** the tester of promises, the tester of clients and the tester of known bugs, on real processes.

**Showed** in three ways:

- After a group's first promotion, the plain name opened on the promoted node's Unix socket, though writes had been lost.
- A frozen qemu slept through a switchover there and back, reconnected, and overwrote what the other site had written.
- Two promotions of the same epoch number gave the same names, though the second had given up the first one's writes.

**Cause:** each was an exception to "a new name for other data". The first was for URIs prepared before a promotion. The second
held that a switchover loses nothing, which is true only of a client that saw all of it. The third named by the epoch's number alone.

**Fix:** every epoch after the first renames every volume, by its number and its ballot, and no other name opens.

**Rejected:**

- Long names only for a promotion with `--without-node`, marked by an odd ballot. A promotion on an old disk and an old etcd
  overrules without knowing it, and half of the ballots that 0.2.0 stored are odd.
- Keeping the names over a switchover until the other site writes. That site's own clients would hold the same name by then.

**Cost:** a client other than `tidemark map` needs a new URI after a switchover, and a URI cannot be prepared before a promotion.

**Tests:** `Names.*`, and `test_reconnect.py`.
