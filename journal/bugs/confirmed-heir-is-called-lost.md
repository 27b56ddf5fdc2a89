# An heir that `confirm` let serve called its own disk lost (N126)

**Found by** the tester of clients, in 5 of 5 runs on real processes.

**How it showed.** The standby fell silent during a `move`, and the operator ran `confirm`. When the standby returned, the new owner stopped with
"its disk is old or empty". A mirrored shard then went back with nothing lost. One that was not stayed down, and the advised `restore --yes` dropped an answered write.

**Cause.** An heir asks the standby whether that holds writes past the seal. The question stayed open after the operator's word had excused it.
If the shipper reached the standby first, the answer named the heir's own writes.

**Fix.** That answer counts only until the heir has claimed its key. From then on the shipper's greeting compares positions with their hashes, as for any owner.

**Test.** `HandoverFaults.AConfirmedHeirDoesNotTakeItsOwnWritesForLostOnes`.
