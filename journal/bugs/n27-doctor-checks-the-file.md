# N27: `doctor` checked an outdated file

**Who found it.** The tester of operations.

**How it showed.** After a reload had adopted a file, and that file was gone, `doctor --name` exited 0.

**Cause.** It loaded only the host's file, which a reload leaves alone.

**Fix.** It takes the config from either site's nodes, or else from the node's own disk, and says so if the file differs.
If there is none, or that one lacks the node, it checks the file and warns.

**Cost.** `doctor` does not vet an edited file. `reload --dry-run` does.

**Tests.** `test_doctor_checks_the_config_that_the_group_runs_on`, with the nodes up and down.
