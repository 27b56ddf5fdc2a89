# Copying a snapshot with qemu-img stopped the shard's writes

**Found by** the tester of backups, on 5491986c.

**How it showed.** A snapshot of an empty volume lay behind 200,000 scattered writes and 300 points. While qemu-img copied it, one write waited up to 28 s.

**Cause.** A block status request was one job on the applier's worker. It passed over saved zeroes one at a time, with no bound, and looked into every span for each.

**Fix.** One job looks into the spans at most ten times, for twice as many patches each time, and passes at most 4,096 parts. The NBD reply then covers less than was asked.
Sending a view and scanning it go on in further jobs.

**Cost.** A client needs more block status requests.

**Test.** `View.FindsItsDataInStepsOfBoundedWork`.
