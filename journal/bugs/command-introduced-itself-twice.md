# `status` lost the nodes of 0.1.0 in a half-upgraded group

**How it showed.** With the standby upgraded, `status` at the source said "closed by the peer" of every node, unless it had `--local`.

**Cause.** Once the key of marks was a secret, a command began with no key and learnt one from the standby. It then introduced itself again on its open channels, and 0.1.0 hangs up on that.

**Fix.** A command introduces no keys. No node took them from it anyway.

**Test.** `test_a_site_that_began_its_rejoin_before_the_upgrade_sets_its_writes_aside` failed five times of five. It had passed once before on a busy machine, probably since the standby was not up yet.
