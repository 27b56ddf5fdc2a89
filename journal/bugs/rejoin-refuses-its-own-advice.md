# `rejoin --without-node` was refused, with the advice to use it

**Found by** a system test, once. The tester of known bugs traced it.

**How it showed.** A withheld database spanned two hosts, and a promoted node with one of its volumes was dead. No database had a remote copy until it returned.

**Cause.** The option gave up only the databases of that node's shards that the promoted cut lacked. This volume's shard was in the cut.

**Fix.** `databases_waiting_for` gives up each database with a withheld volume on that node. The plan names them, and the rejoin sets their later writes aside.

**Test.** `CarryBack.CanBeGivenUpForASilentNode…`.
