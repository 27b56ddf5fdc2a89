# K7: a power cut breaks write order

**How it showed.** After a power cut and a later failover, the image had a page without the plain write on another host
that it depended on.

**Cause.** A plain write was answered from the page cache, and mirrors were in memory.

**Fix.** Every write is [answered after the journal's sync](../decisions/durable-answers.md). A plain write takes about 350 µs
longer.

**Test.** `test_durability.py::test_plain_writes_survive_a_power_cut`; the simulator's oracle, after each power cut.
