# A used-up `fs.aio-max-nr` halts no shard (K39)

**Found by** reading, in [the attacks on the journal](../reviews/attacks-on-the-journal.md). It never showed: with `io_setup` failing for 5 s, a shard took writes afterwards in 2 runs of 2.

**Why it cannot happen.** `io_setup` then gives `EAGAIN`, and `os::WriteQueue` reports that without writing. It has two users. `DirectFile::write_twice_durably` answers `EAGAIN` with plain
writes and a sync. `RegularFile::write_scattered` writes everything again through the cache after any failure. A start uses the same two.
