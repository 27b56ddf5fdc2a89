# W35: `restore --yes` keeps writes that depended on lost ones, and did not say so

**How it showed.** A write to one database was lost with its disk, and a later one to another database stayed. The plan named only the first.

**Why they stay.** Nothing records which write depended on which. To be sure, every database would go back, and so give up
answered writes on sound disks. A promotion does just that, for whoever wants it.

**Fix.** The plan names the databases that do not go back, says what they may keep, and points to the promotion. Each
database was already of one moment.

**Test.** `test_without_a_takeover_whole_databases_go_back_and_only_with_yes` in `tests/test_restore.py`. Its new line failed before.

**Cost.** None.
