# H12: one write of 32 MiB held other replies

**How it showed.** Reads of another volume waited 2.1 to 4.7 ms behind it, on a quiet machine.

**Cause.** The write was journaled a record at a time, but searched for [marks](w40-data-like-a-mark.md) in one turn. And the exports that stand in
front of a volume for `tidemark map`, a first copy or a file that is larger than its volume passed it on as a plain write, which goes in at once.

**Fix.** The front end searches it along with each record, and all of it before any is journaled. Those exports pass it on as it is.

**Test.** `FrontendTest.ALargeWriteIsCheckedInStepsAndRefusedWhole`.

**Left.** Later writes of the same shard follow it in the journal, and so wait for its sync. The timed test still failed after the fix, with a median of 3.3 ms at
a load average of 45, where it cannot tell. So the row stays open.
