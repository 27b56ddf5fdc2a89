# A new volume in a parted database cost its neighbours their last whole cut

**Found** by the tester `core`. With a host detached, a `reload` added a volume to one database that spans that host. Another such database,
which nobody had touched, was then promoted with a page but not its log record.

**Cause.** A copy cannot begin to keep a volume that its applier has passed. Asked to, it dropped the whole kept cut, with every other volume.

**Fix.** It keeps the rest. It also takes on a volume that is newer than its image, since none of that has been applied, so the database
that gained it goes back whole too.

**Test.** `test_a_new_volume_of_a_parted_database_costs_no_database_its_last_cut`, which failed without it.

**What failed.** At first a volume counted as new if the store lacked it. That saved the neighbours, but not the database itself: a copy's store can have
the volume before the leader lists it.

The tester `break1` then broke the fix: a volume that was removed and added again got the removed one's old content from the layer, or, if smaller, failed the
promotion of its shard. A kept cut now takes on no volume whose name had an earlier one. `test_a_kept_cut_gives_a_volume_nothing_of_a_removed_one_of_its_name` shows it.
That test still failed in one run of three, probably since a copy that is being opened again can miss the records that lack the volume. So the promotion also asks, for each cut
that it goes back to, whether the volume had another file then.

The same tester then showed that such a volume still cost its own database the old cut, in a promotion if its name had been used before, and in any `restore`. A volume
that is newer than the parting no longer counts against the rest. A restore takes it back to blank:
`test_a_restore_takes_a_parted_database_back_though_it_has_gained_a_volume`, which failed without that. The promotion's half was not seen to fail in the project's test, where it
depends on timing; the finder's script failed 2 runs of 2.

A promotion then still left a volume with a namesake as it was, beside the older rest of its database. It now sets aside and blanks every volume that is newer
than the parting, which needs no layer. The same test shows it, now that it writes to the second volume too.
