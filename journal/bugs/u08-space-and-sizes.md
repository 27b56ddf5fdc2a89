# U8: shared blocks, too little to free, and devices of other sizes

Tests are in `tests/disks/test_sizes.py`.

## Shared blocks ate the floor

**How it showed.** After `cp -a` of a volume on XFS, overwrites took the free space to 1.6 MB. The floor that protects etcd was 46 MB.

**Cause.** A range that had its blocks was taken to need no space. A shared block needs a new one.

**Fix.** For a write, an extent that the file system reports as shared counts as missing. For a reservation it still counts as there, or a copied journal would keep a full disk from starting.

**Limit.** The journal's direct writes are not checked, since they cannot wait. A shared journal can take its size from the floor.

## Status asked for too little

**Cause.** The sum left out the floor, which another program may have taken, and the reserve that a standby takes first. Each shard had a line of its own, and a source asked only for the applier's next step.

**Fix.** One line for each node, with the sum of its shards, each with what its journal still holds, plus the floor and the reserve.
A standby that does not hear its source says "at least": in 1 run of 12 it had to ask twice, most likely as it was asked before the link was back.

**Not chosen.** Measuring how much of the floor is gone: the disk may hang, so that needs a worker, and its first answer would come after the first status. Up to 1 GiB too much is asked instead.

## A full standby showed no backlog

**How it showed.** In 2 runs of 6 a shard's backlog was 0 at a standby that lacked 20 MB of it. The guess was that it had not heard, and so asked for too little space. That was wrong: the sum was right.

**Cause.** A batch tells what its source has not sent yet. When all the rest fitted in the sender's window, it waited in the standby's memory, and nobody counted it.

**Fix.** A full copy counts those batches too. **Test.** `test_freeing_what_status_asks_for_is_enough…[5]`.

## A larger standby device was refused

**Cause.** Any new file that was larger than its volume was refused, and so was a growth to less than the device's size. Two sites' devices rarely agree to the byte.

**Fix.** Only a new one that is larger and holds data is refused, unless the operator has said that it may be overwritten. That check stays because a source would serve the beginning of a file
system, and the growth that mends the size would zero its end. It comes before the store opens, which does not know its role.
