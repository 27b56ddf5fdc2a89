# A test missed the overwriting that it waited for

**How it showed.** `Rejoin.KeepsWhatItSetAsideThoughTheOverwritingIsReplayed` gave up waiting for an overwrite.

**Cause.** The test's. It looked for the commit every 2 ms, and only then noted the volume's old content. A trace showed the commit at 7.5191 s,
and all of the overwriting from 7.5200 s to 7.5209 s. So it noted the new content, and waited for that to change.

**Fix.** It notes the content first, checks that the commit finds it unchanged, and kills the node at the first event that changes it.
It was seen to fail without the rule `set-aside-only-once`.
