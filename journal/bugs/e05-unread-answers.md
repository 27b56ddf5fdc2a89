# E5: a caller that reads no answers grows a node without bound

**Found by** the review of the guards, on 0.1.0. Case: `unread-status-fills-memory`.

**How it showed.** A million unread questions about status cost 256 MiB, and it went on growing.

**Cause.** A channel leaves it to the sender to bound its queue, and `wire::Callers`, which every service uses, did not.

**Fix.** `wire::Callers` closes a caller that asks for more while over 64 MiB waits for it. That is the largest message,
so one answer never trips it.

**Test.** `Calling.ACallerThatAsksOnWithTooMuchUnreadIsDropped` failed without the fix. The case now grows the node by 85 MiB
and is then closed; its control grows it by 1 MiB.
