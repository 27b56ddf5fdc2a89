# A source's snapshot was on one copy, and status did not say so

**Found by** the tester of kept data, on c36b319c.

**How it showed.** With `source_copies = 1`, a node of the source was rebuilt. The shard whose second copy it had held did not regain its snapshot, and `status` had no problem.

**Cause.** Such a copy is not fed, so it makes no store. The warning compared only the copies that report.

**Fix.** The owner asks the other copy every 2 s anyway. After three failures it marks its snapshots, and `status` gives `past-on-one-copy`.

**Rejected.** Regaining there. With no volumes to rest on, it would store each snapshot whole.

**Test.** `RegainedAtASource.NotByACopyThatIsNotFedAndTheStatusSaysSo`.
