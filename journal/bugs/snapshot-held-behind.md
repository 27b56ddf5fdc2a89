# A snapshot could not be made just after a pause of the commits

**How it showed.** After a short outage of the link, `snapshot create` failed with "does not hold the committed cut yet" for all twelve of its tries, at a standby that was streaming.

**Cause.** The command left out copies whose applied image was over 40 cuts behind, and tried again. But each try first holds every copy, and only a pin ends a hold early. So the images never moved.

**Fix.** A copy that is in step is judged by the commit that it holds.

**Test.** `ChangedBlocksSeeds.MissNothingAcrossFaults`, seeds 1 and 6.
