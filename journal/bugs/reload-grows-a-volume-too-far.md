# A reload that grew a volume past 256 TiB stopped its shard in both sites (N338)

**Found by** the tester who checked the record of clients' requests, on real processes with XFS.

**How it showed.** "500TiB" was typed for "500GiB". Every node accepted it. The shard's copies stopped at once and its owner at the next start, and the old file was refused as a shrinking.

**Cause.** The config takes up to 1 PiB, and the tree of checksums 256 TiB. A reload only tried the size on the file system, and ext4 had always refused it.

**Fix.** A reload refuses such a size before anything changes. The config's own bound stays, so that a group which has stored such a config still starts its other shards.

**What remains.** Such a group still cannot shrink that volume back.

**Test.** `Reload.ABadFileChangesNothing`.
