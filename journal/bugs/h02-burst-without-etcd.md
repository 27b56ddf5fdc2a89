# H2: with etcd down, a burst of large writes hung every host

**Found by** the review of replication. It still showed after the redesign: 3 of 3 hosts answered no write.

**Cause.** A link never reopens, and both going alone and naming a new tail need etcd. So whatever closed both links
stopped the shard until etcd returned: a keeper that refused for memory, disk space or a starved processor, or a stall of 0.6 s.

**Fix.** A keeper now complains and goes on. The shard closes such a link only if every value that its key may have names
a sound one, and otherwise tries to go alone first. A tail whose writer stays past the memory bound loses its front,
up to what the writer's disk has. A takeover then stalls and says so, as it does for any tail without its front.

That was my first guess, and the case still hung. Its own cause was a burst that ran more than 32 MiB ahead of both links, so
that their records left memory. The store now pins what the leading neighbour has yet to be sent.

**Tests.** `WithoutEtcd.*`; each hung without its fix.

**Cost.** One field in the mirror protocol. A keeper may pass its 96 MiB by what cannot be dropped. A shard keeps
all its unanswered writes in memory.

**Left.** Two neighbours that die, or are silent for 3 s, while etcd is down still stop the shard (H14).
