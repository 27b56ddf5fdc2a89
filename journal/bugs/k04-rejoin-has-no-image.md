# K4: no site has an image during a rejoin

**How it showed.** The promoted site was lost in mid-rejoin. The other had 18 of 32 MiB of its last image left.

**Cause.** A rejoin wrote in place.

**Fix.** It is [staged over the old image](../decisions/way-back.md#the-old-image), which `promote --image before-rejoin` serves.
The rejoining site needs disk for all that either site changed.

**Test.** `test_return_trip.py::test_rejoin_sets_aside_by_itself_and_keeps_the_old_image_until_it_commits`;
`Rejoin.LeavesTheOldImagePromotableThroughAPowerCut`.
