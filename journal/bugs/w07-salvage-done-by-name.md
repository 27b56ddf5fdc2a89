# W7: `salvage` exits 0 without the writes

**How it showed.** A second group with the same names exported nothing into the first one's `--out`. Of two runs at
once, one renamed the other's draft. A run after the right disk was put back never read it. All exited 0.

**Cause.** A shard counted as done if a folder had its name.

**Fix.** `cli/salvage_folder.h`. The folder is locked, and names its group, epoch and ballot; another's is refused. Each
shard's folder names where its disk's journal ends, and its volumes. It is skipped only if the fenced node gives the same
end now. Anything else is renamed, not deleted, and exported anew. Writes that bad blocks have lost give exit 1.

**Test.** `tests/failover/test_salvage.py`. Both tests failed before. No test covers the exit for bad blocks.

**Not chosen.** The journal's length from `status` needs no new field, but two disks can have the same length.

**Cost.** One more request for each shard. A second run needs every shard's node again, also those that were done. Two
new fields in the salvage protocol.
