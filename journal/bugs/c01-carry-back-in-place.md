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
`src/rejoin/tests/carry_back_test.cc` interrupts a database of two shards after each step; it cannot be built without the fix.

**Cost.** Disk for all that differs, which is written once more and read twice. Not timed. One order in the restore protocol, and one field in a shard's state.

**Left.** If a promoted node loses its disk while the shards write their files to the volumes, its second copy may hold a part.
`restore` withholds that, and `attach` would serve it with its usual warning. The old source still has the database then.
`ADiskThatIsLostAsACarryBackIsInstalledLeavesNoMix` in `tests/known_bugs` shows it. No fix was built. Two were weighed:

- Commit no cut of the shard during that step. The site's second copies commit together, so every other database would stand still too, and after
  a crash in that step until an operator finishes it.
- Refuse to attach such a volume. The layout marks the whole carry-back as one restore, so the second copy cannot tell the mix from the older image, which is whole.
  That needs a second mark in the layout.
