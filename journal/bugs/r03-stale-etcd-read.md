# R3: the guard against etcd's stale read, on real processes

**How it showed.** It did not. The guard, that a seal is read through etcd's log, had only been seen in the
simulator, whose etcd is our own model.

**What was done.** `tests/stale_etcd.py` stands before each member of the source's etcd. On a signal it pins
every plain read to one revision, so that the real etcd answers from the past. In `tests/hosts/test_stale_etcd.py` a
node is stopped and stood in for, and plain reads are frozen. The node returns, cut off from every other node so
that only etcd can tell, and answers a write. Another host then answers a dependent one.

**Result.** The guard holds, and nothing was changed. The leader still sees the old seal and starts a stand-in, but
no cut passes it. The standby leaves the shard behind, and the whole image has neither write.

With plain reads in place of every read through the log, the test fails, but earlier than at the image: the returning node
never serves, since it too reads the old seal. So only the simulator has shown the wrong image that the guard prevents.

**The other plain reads,** by reading only: the election, the warden, the group's config and `restore` act on theirs
by a compare-and-swap, which a stale value fails.
