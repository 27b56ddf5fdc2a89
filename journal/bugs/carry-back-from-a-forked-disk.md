# An old disk that had served again was carried back (U12)

**Found by** the audit of open bugs, among what [an earlier fix](t-carry-back-from-a-bad-disk.md) had left.

**How it showed.** The old source came back from a backup, and took writes before it heard of the promotion. `rejoin` then laid it over a withheld image with writes that it lacked.

**Cause.** The promoted shard stored only how far its image reached in the old journal, and the disk had grown past that.

**Fix.** It also stores which run wrote there. The deposed shard lists where its runs ended, and the carry-back is refused if they rule that place out.
The disk is not judged lost, since its own writes were answered and must stay exported.

**Tests.** `ForkedDisk.*`.

**Cost.** Two fields. If either site ran 0.3.0 or earlier at the time, only the length is compared, as before.

## A detached shard's older image

The audit also named [this](r04p-blank-copy-is-promoted.md). c26d799c had fixed it: the record notes a detached shard's last commit, and a promotion waits for a silent copy
unless one that answers has that. `awaited_copies_test.cc` shows it.
