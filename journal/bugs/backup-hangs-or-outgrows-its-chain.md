# A backup hung on a silent host, and a long chain could not be opened

**Found by** the tester of field reports, on 5491986c.

**How it showed.** After a standby host crashed, the run waited for ever, and its lock barred all later ones. With `--full-every 168`, the 115th backup failed with "File name too long".

**Cause.** qemu's tools have no time limit on NBD. And qemu joins the relative paths of backing files without shortening them.

**Fix.** A tool that has not woken for 30 s, and does not wait for its own disk, is killed. The script then asks for the exports again, and reads what is unfinished from the other copy. A chain ends at 90.

**Rejected.** A limit on the whole run, as a full backup takes hours. TCP's keep-alive, which misses a frozen node. The file's size as the measure, which stands still during the read-back.
Absolute paths in the chain, which would tie it to its place.

**Tests.** `test_a_backup_turns_to_the_other_copy_when_one_goes_silent`, `test_a_chain_ends_before_it_is_too_long_to_open`.
