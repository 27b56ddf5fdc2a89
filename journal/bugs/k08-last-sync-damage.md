# K8: damage in the last sync drops a FUA write

**How it showed.** After a power cut and one bad sector, 7 of 8 restarts served without a write that had been answered
with FUA.

**Cause.** A bad sector in the journal's last sync looked like a torn write.

**Fix.** Each sync has [a parity sector](../decisions/durable-answers.md), from which one bad sector is mended.

**Test.** `test_durability.py::test_bad_sector_in_the_last_sync_is_mended`; `LastSync.*`. Two bad sectors are
[R4a](r04a-wide-damage-in-the-last-sync.md).
