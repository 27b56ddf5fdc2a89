# `verify` and the scrub read the page cache

**Who found it.** The tester of the data path, on 0.2.0.

**How it showed.** Five bytes changed on a standby's device, below the file system. A full `verify` called the sites equal. After a
reboot and a failover the block could not be read.

**Cause.** Both read through the cache, and `verify` left its pages there for its next run.

**Fix.** Both drop a range from the cache before they read it. The scrub first copies what was cached, and mends a bad block from that.

**Not chosen.** Direct reads. The second look at a bad block, and the mender's, would still find the cached page sound, so nothing would be mended.

**Cost.** A pass reads from the device what was cached. A page that is dirty is not checked, as it is about to be written.

**Test.** `test_decay.py`.
