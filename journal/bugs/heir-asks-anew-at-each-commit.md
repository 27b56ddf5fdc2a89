# After a handover at a promoted site, split databases stayed down

**Found by** the promise check, once, on a starved machine. Both heirs served at once, and refused every client for 20 s.

**Cause.** An heir gives out no volume of a split database until its partners have renamed theirs. It dialled them anew at each change of the site's record.
At a promoted site that is each commit, so an answer that took longer than a commit never came.

**Fix.** `Renaming` dials anew only when an owner has changed.

**Test.** `HandoverBeforeTheRejoin.AwaitsItsPartnersAnswersThroughTheCommits`.
