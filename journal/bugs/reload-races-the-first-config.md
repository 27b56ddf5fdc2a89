# A reload raced the group's first config

**How it showed.** Now and then a system test waited in vain for "config 2". West had been promoted within a second of the first start, before it had the
group's first config, and its reload made another "config 1". Elsewhere a reload just after a start failed with "another reload came first", though there was none.

**Cause.** The leader makes the first config once every node runs, and it takes up to 2.5 s to reach them all. `tidemark-lab up` returned before that.
A reload numbered its config above those that it could see, and took the leader's swap in etcd for another operator's.

**A wrong guess** was that east never took the change. It did: configs are ordered by epoch first. Only the log made the two look alike.

**Fix.** Number 1 is the leader's, so a reload begins at 2. One that loses to the first config starts over, once. A promoted site can still reuse a later number
that only the deposed site saw, so the log names the epoch too. `up` and `wait` return only when every node runs on the group's config, and the harness also
waits for leaders, second copies and mirrors. That replaced ten waits in single tests.

**Tests.** `GroupConfig.AReloadThatTheFirstConfigOvertakesGoesOn` and `GroupConfig.ASiteThatWasPromotedBeforeItGotTheFirstDoesNotReuseItsNumber`.
