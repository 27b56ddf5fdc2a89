# H15: a request to an emptied volume stalled

**Found by** the simulator, seed 4201460, on dd7b818. A read of a bad block had waited for 6 s, where it should fail after 5. No answer was wrong.

**Cause.** In a request for blocks, the checksum 0 means both "not wanted" and "zeroes". A donor sent its sound blocks of zeroes, which counted as mended. That renewed the
read's patience, and could end the search for a donor.

**Fix.** An attempt takes only the blocks that it asked for.

**Test.** `Mending.SoundZeroesDoNotProlongAReadOfABlockThatNobodyHas`.
