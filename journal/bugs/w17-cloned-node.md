# W17: a node and its clone both confirmed writes

**How it showed.** A copy of a quiet node's folder was started with the same name and keys, at another address.
The recovery point stood still, and the original never served again.

**Cause.** A start proved only that its disk was current.

**Fix.** Two runs cannot listen on one address. So if a node's address is not the one in the config that its
folder holds, it first calls its own name at that one, and does not start if it is answered, or if the call is
taken and left unanswered, as by a paused node. This comes before it speaks to anyone, in either site.

**Test.** `test_folders.py`: `test_a_clone_does_not_start_beside_its_original` failed without the fix.

**Not chosen.** Asking the peers, shard by shard: the clone would still have joined the election and the cuts
under the original's name. Refusing every address that the stored config lacks: a site could not be renumbered.

**Cost.** The first start at a new address takes up to a second longer. Not caught: a clone that cannot reach its
original when it starts, one whose host name resolves to itself, and one whose folder holds no config yet.
