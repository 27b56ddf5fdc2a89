# W3: a dead device or a shortened file read as zeroes

**How it showed.** In 0.1.0 such zeroes were served and shipped. Checksums had ended that for blocks that have one.

**Cause.** A read past a file's end gives zeroes, and `next_data` a hole. Blocks with no checksum yet were still
served and adopted so, until the scrub's next look, or for good if a write made the file long again first. And on a dead
device every other block was "bad", so a backlog sent marks over the standby's good image.

**Fix.** `Volume::check_length` runs after each read that no checksum vouches for, and before each write. A file gets its length
back, and what it lost counts as lost. A device fails the call, and the next checkpoint stops the shard. No mark is
made for an errno that does not speak of one place, or while two of three other blocks cannot be read either.

**Tests.** `ReadErrors.*` in `store`.

**What that left.** If the node died between restoring a file's length and the next checkpoint, blocks with no checksum yet were
adopted as zeroes. The short length is now noted durably first, in `cut-short/`.
`ReadErrors.AFileThatWasCutShortStaysLost…` kills the store at each step, and failed without that.

**Cost.** One `lseek` for each write to a volume. A backlog on a disk that fails everywhere stalls. Nothing was timed.
