# H11: commands gave up on live nodes

**Found by** the study of tests that fail now and then, with a disk that stalled for 1.2 s at a time.

**How it showed.** `promote` and `switchover` said that no node answers. `status --details` left out `nodes`,
which broke scripts. `verify` refused after three quick rounds without a result.

**Cause.** A command gave each node 1 s, and did not tell a dead machine from a process that is held up.
`verify` counted rounds, however short they were.

**Fix** (97fbcc1). A node whose machine has taken the call gets 10 s, once, or 3 s from `status`
(`wire/stall_grace.h`). `verify` gives up after 30 s without progress. `nodes` is always printed.

**Test.** `src/recovery/history/tests/stalled_node_test.cc`. This file was written later, and its writer did not run
those tests without the fix.

**Cost.** A command that meets a hung node takes up to 10 s longer, and `status` 3 s.
