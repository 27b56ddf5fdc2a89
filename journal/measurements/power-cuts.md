# Power cuts on separate machines

A kill leaves the page cache, so it says nothing about syncs. This run used virtual machines whose
unsynced writes were dropped: 6 source nodes, 3 target nodes and 6 etcd members, each on its own
machine, 35 ms and 30 MB/s between the sites, 16 MiB journals, and mirrors off, so that no neighbour
could hide a missing sync. The load was 3,000 FUA writes a second. The build was of about 0855d33.

| Run | Cuts of power | Result |
|---|---|---|
| 100 s, a cut about every 4 s | 6 of one source node, 4 of one target node, 3 of all source nodes at once, and 6 of the whole target site with its etcd | The source held all 283,751 acknowledged writes. None of 7,776 reported lags was understated; the highest was 2.0 s. |
| The target site, then all source nodes a second later; only the target returned | 2 | The promoted image passed the checker, and had lost the last 1.125 s. |

Not covered: these machines never tear a 4 KiB block, and the source's etcd kept
its power. The simulator does both.
