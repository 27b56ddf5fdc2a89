# K30: a node with no secret brought the public key of marks

**Who found it.** The readers of the store's code.

**How it showed.** A node started without `marks.secret`, as after an upgrade from 0.1.0 that skipped `certs renew`. From then on, anyone with `ca.crt` could craft data
whose write was refused with `EINVAL`, on every node and for good.

**Cause.** Such a node took the key that follows from `ca.crt`, stored it, and taught it to its peers.

**Fix.** It keeps to the keys that it has stored. If it has none, it begins with one that follows from its own private key, and peers learn that before any message.
A replaced disk gives the same key again, and a new host needs `certs renew`, which makes the secret. So a group uses at most one key for each node. A node that would need one does not start
if its group has over 128 nodes, or its disk is too full to store the key. It then names `certs renew`.

**Not chosen.** To refuse every node with no secret. Groups of 0.1.0 start on their old bundles today, as the tests of upgrades do, and would stop.

**Tests.** `test_a_group_that_had_no_secret_takes_any_write`, and three of `KeyRings.ANode…`.

**Cost.** Those two refusals. And in a group with no secret, a node that loses both files of keys knows the group's marks only once it has met a peer, as after a new authority.

**Left.** A group that already has the public key [keeps it](one-file-of-mark-keys.md#what-is-left-of-k30).
