# N51, N57: `limit` lived only in etcd

**Who found it.** The testers of operations and of guards.

**How it showed.** An empty etcd lifted the cap in silence. And another group's operator, under the same authority, could set it.

**Cause.** Every other order goes over a channel, where each node checks the group (`Connection::check_peer`). `limit` only wrote a key in etcd, which
looks at no group, and no node stored it.

**Fix.** A command refuses another group's certificate before it does anything. `limit` signs the cap. Each node's `bandwidth::CapKeeper` checks that
as it would an epoch, stores the cap, answers the pacer from its own copy, and gives it back to an etcd that has lost it.

**Not chosen.** Demanding a signature always, which would lift a cap that 0.2.0 set. Passing the cap on in the pacer's messages: a standby has none.

**Cost.** Each node reads one key a second. An upgraded node ignores `limit` from an older program, and logs that.

**What is left.** A node with an empty disk takes whatever etcd has. The simulator's nodes run without the keeper.

**Tests.** `tests/replication/test_limit.py` and `test_another_groups_operator_cannot_limit_the_link`.

**What I broke.** The tester of this fix flipped a bit of the stored stamp, which then outranked every `limit`. A stored stamp now counts only with its
signature: `test_a_damaged_stamp_on_disk_outranks_no_order`.

**Tried for N116.** The old command only writes a key and exits 0, so it seemed that no node can make it fail. [A patch](../../experiments/open-bugs/unsigned-cap-until-a-signed-one.patch) takes an unsigned cap until the first signed one.
The known bug's test then passed. But a node's key set the cap of a running group to 100 B/s, which reopens N57 for every group that has not run the new `limit`. And after one has, the old command is ignored as before. Not kept.

**Fixed N116.** That guess was wrong: the old command reads the key first, and refuses a format that it does not know. Every node now keeps the key in format 2, even with no cap.
Test: `test_their_commands_fail_and_change_nothing`.
