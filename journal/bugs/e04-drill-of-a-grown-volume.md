# E4: a drill of the past showed a grown device's earlier content

**Cause.** The export had the newest size, and the history had saved what the device held before the growth zeroed it.

**Fix.** A drill gives each volume the size that it had at the drill's cut.

**Test.** `Points.ADrillShowsAVolumeAtTheSizeThatItHadThen`, which failed with the fix taken out, and
`test_the_past_of_a_grown_volume…`.

**R4g** is the same fault. A promotion keeps the config's size, since no volume shrinks, and the part gained since reads as zeroes.

**Cost.** None.
