# A rolling upgrade from 0.1.0 destroyed the whole image

**Found by** the tester of the operator's tools, on dc96cb7, 2 of 2 times.

**How it showed.** Two of three standby nodes were upgraded, and the third over 5 s later. `status` said promotable with a lag
of 64 ms, while one database stood 15 s back. After the source was lost, no whole image could be promoted.

**Cause.** A source of 0.1.0 cannot ship to an upgraded copy. An upgraded leader left behind the shard whose copies were both
new, and committed the others. Those went only to the node of 0.1.0, which knows nothing of keeping a cut and applied past it.

**Fix.** A node's report says that its copies keep cuts. The leader leaves nobody behind while a node that does not say so
reports, and counts no offer of such a node while there are two images.

**Test.** `test_a_half_upgraded_standby_keeps_its_whole_image` waited in vain for a whole image without the fix.

**Cost.** One field in `Report`. Until the standby's last node is upgraded, one shard that brings no cut stalls all, as in 0.1.0.
