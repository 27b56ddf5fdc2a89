# An owner heard late that its handover was refused

**How it showed.** Seed 57002064 with moves: a write still waited a second after the host's disk had recovered.

**Cause.** etcd had gone back to a handover, and the voters gave the key back to the owner. That read its key only once a second, or more seldom in a large group.

**Fix.** While its key proposes a handover, an owner reads it every 100 ms.

**Test.** Only that seed, which failed before the change and passes after it.
