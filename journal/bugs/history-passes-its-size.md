# A full history passed `history.size` between two checks

**Found by** CI, when `AFloodCostsAnotherDatabaseOfTheSameShardNoPoint` saw 10 kB more than two copies of 4 MiB.

**How it showed.** The excess lasted 200 ms, on an idle group.

**Cause.** Points ended only once the size had been passed, and that is checked every 250 ms.

**Fix.** They end at 31/32 of the size. A flood of more than the rest between two checks still passes it for a moment.

**Cost.** A full history holds 3% less.

**Test.** That one, unchanged.
