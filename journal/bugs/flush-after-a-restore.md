# A flush confirmed writes that a restore had taken back

**Found by** the tester `clients`, on f0cbeae, in 2 of 2 runs.

**How it showed.** After `restore --yes`, a read on an older connection failed, as it should. But FLUSH succeeded, and BLOCK_STATUS called the lost write a hole.

**Cause.** Those two requests did not ask whether the volume had been withdrawn.

**Fix.** They do. The finder's script was then right, in one run.

**Test.** `FrontendTest.AnOlderConnectionToAWithdrawnVolumeGetsNoFlushAndNoStatus` failed without the fix.
