# A removed node that had stored no config forgot its removal

**Found by** `RemovedNode.RemembersThatUntilItIsAddedAgain`, when another change moved its events. The node then stopped a moment before it had stored the group's first config.

**How it showed.** The node booted, heard that it was removed, and stored that. At its next boot it was cut off, and with `start_unconfirmed` it served a volume that another host had been given.

**Cause.** `ConfigKeeper::start` read the removal only beside a stored config.

**Fix.** It reads it without one too.

**Test.** `RemovedNode.RemembersThatThoughItNeverStoredAConfig`.
