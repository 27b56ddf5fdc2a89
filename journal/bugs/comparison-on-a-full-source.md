# A comparison on a full source left writes out of the standby's image

**How it showed.** Seed 9000774: the first committed cut lacked a write, but had later ones. The source's disk was full.

**Cause.** A comparison promises all differences up to its *base*, and the chain lists what follows. While the applier waits for
space, the chain's jobs overtake it on the volumes with the journal laid over them, so the base moves on. The walk of the
checksum trees read the bare volumes. A block that was written only between the two was in neither list, and never crossed. Status said
`streaming`; only `verify` would have told.

**Fix.** While the volumes are behind the base, the walk uses the chain's image, which now gives digests.

**Test.** `FullSource.AComparisonFindsTheWritesThatItsVolumesHaveNoRoomFor`, which failed with "cut 33 is older than cut 32".

**Not chosen.** The store's newest content includes records that a power cut may take back. Waiting for the space would hold the whole image back.
