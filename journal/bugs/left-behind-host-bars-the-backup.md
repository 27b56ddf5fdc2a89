# With one host left behind, no database was backed up

**Found by** the tester of field reports, on 5491986c.

**How it showed.** The run exited 1 with "no snapshot was made".

**Cause.** `snapshot create` refuses to leave out such a host unasked, which is right for a snapshot before a patch.

**Fix.** The script passes the new `--partial`. It keeps that backup, never calls it full, names the databases that it lacks, and exits 1.

**Tests.** `test_other_databases_are_backed_up_while_a_host_is_left_behind`.
