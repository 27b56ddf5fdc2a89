# S27: a node with a full disk refuses a peer that has a new key of marks

**Found by** the tester of [W40's fix](w40-data-like-a-mark.md), which caused it.

**How it showed.** The standby's leader had a full disk. The other node's file of keys was damaged, so that node took the public key and told it on.
The recovery point stood still for the 35 s watched, and status knew no cause. The site stayed promotable.

**Cause.** A key is durable before it is used. `KeyRing::add` fails with `ENOSPC`, and the channel is closed.

**Fix.** The file already has a block of the disk. On `ENOSPC` the new keys are appended within it, with a hash of all before, so a torn write costs no earlier key.

**A full disk at the first start** stored no file, so the next start found checksums without one, and took the public key for good. An empty file now says that
the node has no such key, and each later channel tries the save again.

**Tests.** `test_a_full_node_takes_a_peer_with_a_new_key`, and the `KeyRings.*` with a full disk.

**Cost.** An older build takes a file with appended keys for damaged.

**Limits, from reading.** A node still refuses a new key while it is full and has never had room for the file, or on a file system that copies on write.

**A new authority** was suspected of upsetting the keys or the vouchers. `tests/config/test_new_authority.py` replaces it, and every key, in a stopped group, and found no fault. An old mark
stays one, also on an emptied disk, and a stand-in ships once its owner has shipped with its new key. Before that it is refused, as E1's file says.
