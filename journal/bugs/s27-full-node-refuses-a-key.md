# S27: a node with a full disk refuses a peer that has a new key of marks (open)

**Found by** the tester of [W40's fix](w40-data-like-a-mark.md), which caused it.

**How it showed.** The standby's leader had a full disk. The other node's file of keys was damaged, so that node took the public key and told it on.
The recovery point stood still for the 35 s watched, and status knew no cause. The site stayed promotable.

**Cause.** A key is durable before it is used. `KeyRing::add` fails with `ENOSPC`, and the channel is closed.

**Not fixed yet.** To use a key that is not stored could serve a mark as data after a restart, which is worse. To try: keep the keys where a new one
needs no space, in two slots that are allocated at the start.

**Test.** `test_a_full_node_takes_a_peer_with_a_new_key`, expected to fail.
