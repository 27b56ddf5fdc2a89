# K6: a restart takes a config that `reload` refused

**How it showed.** A database was moved to another shard in the file. `reload` refused, a restart applied it, and both
sites served the database blank. `reload` also reported success for settings that no node had.

**Cause.** Each host read its own file at every start. Only `reload` checked a change, and it compared only the volumes.

**Fix.** [The group holds its config](../decisions/group-config.md), and only `reload` changes it.

**Test.** `test_config.py::test_restarts_do_not_apply_a_file_that_reload_refused` and
`test_only_the_operators_file_is_edited_and_every_node_gets_it`; `GroupConfig.*`.
