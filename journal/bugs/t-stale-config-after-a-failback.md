# After a failback, an empty disk started on its site's old config

**Found by** the tester of clients, on 637f221, 3 of 3 times.

**How it showed.** A volume was grown and one added while the other site was the source. After the failback the only host lost its disk.
`restore` brought back neither, and the `reload` that status asked for zeroed them in both sites.

**Cause.** Only `reload` wrote etcd's `config`, and only at the source. A source's node with an empty disk prefers its own site's.

**Fix.** Each site's leader replaces an earlier edition in its etcd with the one that it runs on.

**Test.** `GroupConfig.AnEmptyDiskDoesNotGetTheConfigOfItsSitesLastTimeAsTheSource`.

**Cost.** The standby's leader reads that key once a second too. A reload that meets the leader's one write says to run it again.
