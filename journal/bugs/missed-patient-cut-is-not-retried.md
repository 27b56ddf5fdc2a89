# A host that has lost its peers can put the whole image over 30 s behind

**Found by** a tester of the last fixes (break2-1), on 06a9d14 and ff2fe9c: now and then, and only at load averages of 110 to 450. One host lost
its site's nodes, and kept etcd and the link. At 15 to 18 MB/s the whole lag reached 31 to 64 s, and once the checker found 39.5 s lost. In two
runs the newest image stood too. Lighter runs stayed under 30 s. No image was wrong, and the lag was true.

**Cause.** The leader's log shows that it counted a patient cut that reached no commit as complete (`advance()` in `src/cut/leader.cc`). So the
retry after 1 s does not run, and one miss costs twice 15 s. Why the cut reached no commit was read, not shown:

- `lacks_a_running_node()` is false once the far shard has declined nothing for 1 s, so a cut without it counts as complete.
- The standby can commit a later partial cut before the far shard has shipped this one (`src/site/stragglers.cc`).
- A shard in a backlog keeps only every 32nd cut (`src/ship/outbox.cc`), and a far host is in few.

**Fix to try.** Time patient cuts from the standby's last whole commit, or ask for one about every 7 s. No fix was tried yet.
