# `exports` was late to name an heir (N251)

**How it showed.** Both `thin` cases of `test_it_takes_no_longer_without_the_standby` failed, in 2 runs of 6, with outages of 8.7 and 8.9 s where 7 s are promised. The handover had come in time,
and the clients 3 s after it. With the link down, the outage was 5.5 s or 6.5 s, and seldom between.

**A wrong guess** was that the heir waited for the standby. It does not: it has run all along.

**Cause.** By reading. The load finds an heir by `tidemark exports`, as an operator would. While an owner is silent, that asks the standby for the shard's names, and it waited for the answer however long
the link took. A run that began just before the handover ended seconds after it, with the old owner's names. Beside that, it waited for a hung node in steps of 0.2, 0.4 and 1 s, each with new handshakes.

**Fix.** While it waits for the standby or a hung node, it asks its own site every 50 ms, over the channels that it has. It ends as soon as the owners can tell.

| Programs | Cores for a lab | Cases | Runs | Outage |
|---|---|---|---|---|
| Before | 2 | All seven | 20 | 5.5 to 6.6 s, and twice 8.7 s or more |
| With the first half of the fix | 2, on a machine at a load of 290 | All seven | 47 | 5.4 to 8.3 s; 8 failed |
| With both halves | 4, as in CI | `pause` and `thin` | 19 | 5.3 to 6.0 s |

The second row was starved: in one run a new leader took 1.5 s to find the owner away, and each `exports` over a second. The halves were not timed apart on four cores.
A handover cannot come sooner than 4 s after the seal, so these tests have about a second to spare, and need their own cores.

**Test.** The same, unchanged.
