# A dispute that was settled by the runbook left the standby wrong

**Who found it.** The tester of the operator's tools.

**How it showed.** A bit had rotted at the standby before the upgrade from 0.1.0. The source reported `copies-disputed`. Its export was right, so the operator
only deleted the files. Every status was then clean, and after a switchover the block read wrong.

**Cause.** The problem was a count of files. Nothing remembered that the copies differed, or made them equal.

**Fix.** The file `compared` lists the ranges that differed. Once the files are gone, the source journals those ranges again, and the problem
stays until it has. A copy that has become a standby meanwhile asks the new source to. A folder that cannot be listed no longer counts as empty.

**Not chosen.** Rewriting at once. If the source's file is the wrong one, the standby's image is then worth more than files of differences.

**Cost.** The disputed ranges cross the link once.

**What is left.** A dispute that an earlier release found has no such list. `verify` finds what is left of it.

**Test.** `Mending.ADisputeEndsOnlyOnceEveryCopyHasTheServedVersion`.
