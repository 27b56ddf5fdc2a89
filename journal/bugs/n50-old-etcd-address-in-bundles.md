# N50: bundles kept an etcd member's old address

**Who found it.** The tester of operations.

**How it showed.** After one member had moved, the next that was replaced exited with "error validating peerURLs".

**Cause.** `certs renew` never touched an existing `etcd.env`.

**Fix.** It rewrites the line `ETCD_INITIAL_CLUSTER`.

**Not chosen.** Writing the whole file anew, which would undo the operator's edits.

**Tests.** `test_a_renewed_bundle_has_each_etcd_members_address_and_keeps_other_edits`.
