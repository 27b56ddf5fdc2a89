# A refused start on an old data folder zeroed an adopted volume

**How it showed.** A tester started a source once on an old copy of its folder, with the link down. It refused, as it
should. With the right folder back, 60 of 64 answered writes read as errors for good.

**Cause.** The scrub starts with the store. It took every block written since for rot in a hole, and punched it out.

**Fix.** Until a store has taken a write, it reads such a block of an adopted volume as zeroes, and leaves the file alone.

**Test.** `ReadErrors.AnAdoptedFileKeepsWhatTheStoreKnowsNothingOfUntilThatTakesAWrite` failed without the fix.

**Not chosen.** Holding the applier until the disk is cleared: a homecoming needs room in the journal before that.

**Cost.** Rot in a hole of an adopted volume is neither counted nor mended until the shard's first write. The old
folder's journal can still be applied to the volume, in whole at a fenced site. That was read, not seen.
