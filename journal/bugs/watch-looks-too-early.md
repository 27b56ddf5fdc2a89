# `status --watch` judged the other site by a look one interval old

**Found by** the tester of the clients, on 5fa821a. With `--interval 16s`, a sample said OK and `survives_one_loss` 11 s after a standby node had died.

**Cause.** It asked the other site just after each sample, and used the answer for the next.

**Fix.** It asks at most 1.5 s before a sample.

**Test.** `test_a_watch_asks_the_other_site_shortly_before_each_sample`.
