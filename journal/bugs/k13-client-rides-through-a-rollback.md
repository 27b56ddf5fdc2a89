# K13: a client rides through a rollback

**How it showed.** qemu-nbd reconnected after `restore --yes`, and its engine read older data with no error.

**Cause.** The volume kept its export name, which is all that a reconnecting client checks.

**Fix.** A volume that may have lost answered writes gets [a new name](../decisions/mending.md#a-new-name-after-going-back),
`VOLUME@LIFE`.

**Test.** `test_reconnect.py::test_a_client_that_reconnects_never_reads_a_volume_that_a_restore_took_back`. The first
steps no longer cause a rollback, as mirrors now outlast that outage. With mirrors off they do, and the client gets
errors.
