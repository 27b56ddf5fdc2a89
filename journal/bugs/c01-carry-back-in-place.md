# A carry-back overwrote the promoted site's older image in place

**Found by** a tester of the rejoin, 2 of 2 times.

**How it showed.** The old source lost its disk amid a carry-back. `restore --yes` and `attach` then served a mix of two moments.

**Cause.** What crossed went straight into the volumes, and from there to the second copies.

**Fix.** It waits in checksummed files (`restore/waiting_room.cc`). Once all has crossed, every shard checks its files, then every
shard commits, then each writes them to its volumes. One committed volume shows that the whole database has crossed, so `restore`
and `rejoin` finish it without the old source. With none, no volume has changed, and `restore` gives it up.

**Not chosen.** Setting the former bytes aside, and putting them back. The second copy would hold the mix for as long as the
link takes, and the former bytes would be on one disk only: losing that disk alone would have left a mix.

**What failed.** It landed with `HalfCopied.IsNotAttachedWhileItIsCarriedBack` failing, unseen in cut-off output: that test counted the command's steps.

A tester then found two more. It committed with no room to fill the volumes' holes, which stopped the writes of other databases: the check now
counts them, for second copies too if their node has a part. And `restore` finished a database beside a volume that it had just rebuilt with its
older image, and called that carried back: such a volume is now marked, and the rest stays held until a `rejoin` carries it all again.

**Tests.** `test_a_carry_back_that_loses_its_source_leaves_the_older_image` served a mix without the fix.
`src/recovery/rejoin/tests/carry_back_test.cc` interrupts a database of two shards after each step; it cannot be built without the fix.

**Cost.** Disk for all that differs, which is written once more and read twice. Not timed. One order in the restore protocol, and one field in a shard's state.

## A disk that is lost in the last step

If a promoted node lost its disk while the shards wrote their files to the volumes, its second copy could hold a part. `restore` withheld that,
and `attach` served it with its usual warning. A second form needs no such timing: the second copy was cut off, so the lost volume came back
wholly old beside another shard's, which was wholly new.

**Fix.** `COMMIT` gives the volume a life that ends in `.carried`, which the second copy stores before any write that follows. At a cut before
the end of the carry-back that reads as `.mixed` (`ship/layout.cc`). A restore keeps the mark. It also marks a volume that has none, if another
of its database has. `attach` refuses the database until a carry-back has replaced it, or `--even-if-mixed` is given: the old source may be gone for good.
It also no longer attaches the installed half of a database whose other half is still held.

**Not chosen.** Committing no cut of the shard during that step: the site's second copies commit together, so every other database would stand
still too. A field of its own for the mark: it would have had to be added to the layout, the history's state and the status, which all have the life.

**Tests.** Four in `src/recovery/rejoin/tests/carry_back_test.cc`, from `AMixThatALostDiskLeavesIsNotAttachedUntilItIsCarriedAgain` on. The first three check that
the restored database is a mix, and failed with the refusal taken out. The scenario that was expected to fail waited for the second copy's file
to change, and failed in its set-up; these wait for the owner's.

**Cost.** Two fields in the restore protocol, one option, and a longer export name. The mark errs towards refusing: a whole older image that is restored
after the commit has it too, as does a whole volume whose disk is lost while a repeated `rejoin` carries it back again.
