# A rejoin that compares did not set a grown part aside

**Found by** the tester of the operator's tools, on 1fd1836, 2 of 2 times.

**How it showed.** A volume grew in an outage and took writes there. After `promote --at` and `rejoin`, a `reload` grew it at the
promoted site too, and shipped zeroes over those writes. They were then in no file of either site.

**Cause.** A comparison covers only the size that the promoted site has, and the zeroes come after the rejoin has stopped watching.
Whole volumes that the promoted site lacks were kept for that reason, but parts were not.

**Fix.** `SetAside` keeps all that lies beyond the promoted site's size of a volume. A missing volume has the size zero.

**Test.** `SetAsideFiles.AllOfAGrownPartThatThePromotedSiteLacksIsKept` failed without the fix. The finder's script is right.
