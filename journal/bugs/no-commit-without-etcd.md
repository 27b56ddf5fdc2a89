# K51: nothing commits while either site's etcd has no majority (open)

**Found by** a tester, on real processes. `test_cuts_commit_without_the_standbys_etcd` shows it. Writes go on, the last image stays promotable, and the lag is true.

**Cause.** At the standby a commit is a swap in etcd, and so is a promotion. That one key is why no cut is committed beside or after a promotion. Each site's election is a key in etcd too.

**Why it stays open.** It takes two failed machines, and each cure replaces the one arbiter of what was committed.

| Way | Why not |
|---|---|
| Count a cut once every copy has stored it | A copy applies past a commit. A promotion that reads etcd's older cut then finds no copy that holds it. Promotion, detach, restore and the two images would all need a second source of truth. It would also stop with any one standby node. |
| Count it once a majority of the nodes has | That is a consensus protocol of our own, with its changes of membership. A site of two has no majority to spare. |
| Use the other site's etcd meanwhile | A promotion cannot read it, as it is lost with the source. |

Each risks a wrong image to gain a fresher one, and order comes first. None was built.
