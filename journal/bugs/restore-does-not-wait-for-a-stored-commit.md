# `restore` called a cut "still moving" that a copy had yet to store

**Found** by CI on an overloaded machine, in `test_a_withheld_shard_outlasts_its_owners_disk_just_after_a_promotion`.

**Cause.** A copy tells of a commit at once, but its image moves only when it has stored the news: 200 ms and a sync later. The plan wanted the
committed cut. The pin of a shard that needs no common cut, such as a withheld one, named no cut, so it got the older image.
`Restoration::check_pins` then used up its five tries without waiting. Nothing had been changed. 0.2.0 has the same code.

**Fix.** After a pin that fell short of the planned cut, the next one names that cut, and the copy answers when it has it.
A pause between the tries was rejected, as no length suits every disk.

**Cost.** `restore` waits for that copy's disk, for up to the 20 s that any pin gets.

**Test.** `SecondCopy.IsWaitedForWhileItStoresTheNewsOfItsLastCommit`.
