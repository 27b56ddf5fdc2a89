# The promise check, 6 January 2027

**Method.** Every node ran as its own process on its own ext4, under a load that recorded each request and answer, while nodes were killed, paused,
cut off, robbed of power and given sick, old or foreign disks. Every read was held against the writes. Every image had to fit one moment of the source's
history, no earlier than any lag had vouched for. The checker's author wrote none of the product. It found 8 of 8 planted faults in each of 3 runs.

**Size.** 104 runs of 62 scenarios, on fresh seeds but for repeats of one find: 3.4 million writes, 1.3 million reads, 859 images and 315 power cuts.

**Commits.** The programs changed during the check: 697458f (28 runs), 1fd1836 (16 runs), f7bc7be (16 runs), ddb93d5 (8 runs), 1c67802 (15 runs), 762c9ac (21 runs).
No commit had every scenario. "Runs" counts those in which a check of that id passed: on any of these, and on the last. "Held" speaks of these runs only;
other testers' finds and the open bugs break some such rows.

| Find | | State |
|---|---|---|
| 1 | Another group's shards with no `owner` file fence the real source, and are served. | Last seen on f7bc7be |
| 2 | A cut tears a 4 KiB block of a write of over a quarter of the journal. | Mended by e4ff49e; passes on 762c9ac |
| 3 | A mirrored host that loses only its route to the other site stalls the whole image. | Last seen on ddb93d5 |
| 4 | Read errors for 4 s at a source node, while a backlog drains, destroy blocks in all copies. | Seen on 762c9ac |

| Id | Promise | Verdict | Runs | Method and evidence |
|---|---|---|---|---|
| B1 | Every promotable copy is a prefix | **broken** | 93; 18 | `restore --yes` keeps dependent writes (W35; 4 runs, last on 762c9ac). Find 2, since mended. Every other image fitted one moment. |
| B2 | That copy passes recovery | **broken** | 79; 14 | Find 4 leaves unreadable blocks in both standby copies (762c9ac); W35. No real engine was run. |
| B3 | A cycle applies whole or not at all | held | 89; 16 | Images after kills and power cuts of the standby. |
| B4 | A write of 30 s ago survives | **broken** | 45; 7 | The whole image stood still for over 30 s: find 3 (ddb93d5); S4 and S11's lost leader (762c9ac); a host that dies alone (f7bc7be). The newest image went on. |
| B5 | A burst raises the lag by a quarter, and drains | not checked | 4; 0 | Short bursts and a 60 s outage drained. The quarter was not measured. |
| B6 | The lag is never too small | held | 83; 15 | Every image against every sample. The open W31 and R4c were not tried. |
| B7 | No write fails for the link or the standby | **broken** | 104; 21 | Find 1 (f7bc7be). Otherwise no spared host had an error; see the set-aside waits below. |
| B8 | At most 1 ms at p99 | not checked |  | The machine was overloaded. H13 is open. |
| B9 | An image stays promotable in a resync | held | 74; 17 | Bursts, outages, and a disaster in a rejoin. |
| B10 | A promoted copy takes writes | held | 81; 14 | Load on every export after each promotion. The open S7 was not tried. |
| B11 | The old primary cannot overwrite it | held | 41; 11 | Clients kept writing to the old site; every read at the new one was checked. |
| B12 | A burst never costs consistency | held | 10; 2 | Bursts of 6 s that fill the journals, and a 60 s outage. |
| B13 | 800 volumes, 60 hosts, 2 ms | not checked |  | At most 6 hosts. H12 and H13 are open. |
| B14 | A rolling disaster does no harm | held | 16; 3 | The link fell 1 or 8 s before the site. |
| B15 | Mail runs from the remote copy | held | 85; 15 | Promotions with the source dead, apart from databases withheld by order. |
| D1 | A read sees every answered write | **broken** | 104; 21 | Find 4 (errors, 762c9ac); W33 (old data, ddb93d5). Otherwise every read was right. |
| D2 | An answered write survives a restart | **broken** | 104; 21 | Find 4. With sound disks, it held. |
| D3 | A flushed write survives a power cut | held | 104; 21 | All answered writes, flushed or not. The open R4a was not tried. |
| D4 | Trimmed ranges read as zeroes | held | 104; 21 | Reads and images. |
| D5 | No partial or late write lands | held | 104; 21 | One probe each on a Unix socket and over TCP. |
| D6 | Bad requests get the listed error | held | 1; 0 | Ten bad requests; not the memory limits. |
| D7 | Damage is never served or shipped | held | 5; 2 | Damaged standby files, and failing reads, gave no wrong bytes. |
| D8 | No crash | held | 101; 20 | No node or command died by itself. |
| D9 | No write fails for another host | **broken** | 104; 21 | Find 1. |
| D10 | B4 holds with one machine away | **broken** | 11; 1 | As B4. Stopped, dead, paused, isolated, hung and full machines were survived. |
| D11 | The group catches up by itself | **broken** | 101; 20 | Find 4: volumes stay unreadable. Otherwise whole within 60 s. |
| D12 | A full disk loses nothing | held | 2; 0 | Full disks in storms, and a promotion on one. The open R4k was not tried. |
| D13 | etcd's loss has no lasting effect | held | 2; 0 | Killed and paused members; an emptied etcd. |
| D14 | Commands can be run again | held | 88; 17 | About one in three was killed, amid faults. |
| D15 | Discarding needs `--yes` | held | 8; 2 | For `restore` and `reload`. |
| D16 | No figure understates the lag | held | 87; 15 | Both sites, `promote`, the newest image, second copies and metrics. As B6. |
| D17 | `promotable` is true | held | 85; 15 | A promotion after the claim. The open W30, R4f and R4k were not tried. |
| D18 | Status names what is withheld | held | 80; 14 | The standby's status against each promotion. The open R4h was not tried. |
| D19 | `serving` and `fenced` are true | **broken** | 97; 19 | H9, on 697458f and 1fd1836. One run of the same scenario passed on 762c9ac. |
| D20 | `survives_one_loss` is true | held | 27; 4 | Kills and power cuts on the claim. Partial cuts are counted under D10. |
| D21 | Status names each fault | held | 99; 19 | Dead nodes, old disks and stalls. The open H8 was not tried. |
| D22 | `promote` needs no source, and one node less | held | 88; 18 | Also with a node missing. After `--image whole`, `exports` lists a too-new volume that is refused. |
| D23 | An epoch begins once | held | 81; 15 | Killed and repeated promotions, with and without etcd. |
| D24 | Standby refuses, fenced is read-only | held | 42; 11 | Writes, reads and the last image. Find 2 tore one block there. |
| D25 | No two nodes serve a shard | held | 104; 21 | Clients tried every node; a node missed two epochs. |
| D26 | A promoted shard is rebuilt from its second copy | held | 5; 1 | Lost disks at a site with no standby. |
| D27 | The lost disk never serves again | held | 5; 1 | It was put back. The refusal beside a later image was not tried. |
| D28 | `salvage` exports all, or refuses | held | 32; 9 | The export was laid over the promoted cut. |
| D29 | `rejoin` makes a promotable standby | held | 49; 14 | Later images were checked. |
| D30 | A switchover loses nothing | held | 8; 3 | Under load; killed, struck and cancelled. |
| D31 | An old source disk never serves | **broken** | 15; 3 | W33 (ddb93d5); find 1. With the link up, old and empty disks were refused. |
| D32 | An old standby disk never counts | **broken** | 9; 3 | Find 1. The group's own old and empty disks were right. |
| D33 | A volume is never served as another | **broken** | 3; 0 | Find 1. Swapped and blank files were right. |
| D34 | `restore` without `--yes` loses nothing | held | 8; 2 | The restored site against the record. |
| D35 | `restore --yes` takes databases back whole | held | 3; 1 | Each database, and all others. |
| D36 | A half-restored volume never serves | held | 4; 1 | Disasters in a restore; drills. |
| D37 | `detach` never parts a database | held | 82; 15 | Also databases that were left behind. |
| D38 | Withheld volumes refuse clients | held | 82; 15 | Through restarts, a rejoin and a second promotion. |
| D39 | A reload stops nothing | held | 20; 4 | Calm and struck reloads. |
| D40 | Added and grown volumes | held | 11; 2 | Images after each change; sizes in whole MiB only. |
| D41 | Removal needs an order | held | 5; 0 | Refused reloads, SIGHUP, and restarts on an old file. |
| D42 | A first copy or seed ends exact | held | 6; 2 | `verify` and images. |
| D43 | A drill shows one committed cut | held | 31; 7 | Drills all through storms. Find 2 showed here. |
| D44 | An ended drill gives errors | held | 3; 2 | Read again after faults. |
| D45 | `--at` gives the right point | held | 5; 1 | Drills, listed points and promotions. |
| D46 | `promote --at` is atomic | held | 3; 1 | Killed and struck; not with a damaged history. |
| D47 | `verify` is right | held | 57; 15 | Planted rot, and sound groups under load. It rightly reported find 4's blocks. |
| D48 | `verify --repair` mends | held | 2; 0 | Rot in one copy, under load. |
| D49 | Mutual TLS | held | 1; 0 | No certificate and a foreign one, at a node. |
| D50 | Only an operator gives orders | held | 1; 0 | Seven commands with a node's key. etcd was not tried, where E1 is open. |
| D51 | Files are for their owner | held | 1; 0 | Modes of a node's own files only. |
| D52 | Renewal needs no restart | held | 1; 0 | One renewal under load. |
| D53 | Old data opens; nodes upgrade singly | held | 2; 0 | From 0.1.0 under load. No disaster in mid-upgrade, and no unknown version. |
| D54 | Clock faults give no wrong image | not checked |  | Slews of up to 8% gave right images and lags. No step or stall was made. W32 is open. |
| D55 | Resources stay bounded | not checked | 1; 0 | Memory and descriptors were level over a 60 s outage. That is too short, and disk was not measured. |

## Alarms that were set aside

| Runs | Alarm | Why |
|---|---|---|
| 2 | A torn 509-byte "sector" | It lay exactly where a long, unfinished request was parted. The checker now allows just that. |
| 2 | Not promotable | The check had itself wiped the standby's etcd before it asked. |
| 2 | `--image before-rejoin` refused: "still answers" | Asked right after the kill, on a link of 1 MB/s. It passes once status says `disconnected`. |
| 1 | A refused volume after `--image whole` | It was newer than the cut, and `promote` had named it. |
| 2 | A write waited over 5 s; in one, a backlog did not drain in 60 s | The machine's load was about 250. Both scenarios then passed these checks on tmpfs, with other seeds. |
| 1 | A standby node that lost its link stalled the whole image | All standby disks were slow then. It did not repeat on tmpfs. Two faults at once, so a lead only. |

## The repeat on 6b0070d, 6 January 2027

**What ran.** By a checker who wrote neither product nor rig. The rig found 8 of 8 planted faults. Then all 62 scenarios ran once, on seed 219608000,
12 at once, at a machine load of 70 to 290: 1.7 million writes, 640,000 reads, 370 images and 172 power cuts. 53 passed, 5 broke as expected,
and 4 raised other alarms. Those four were repeated on their seed. `bad-reads` also ran on find 4's seed, 23922239.
**No lost data or wrong answer was seen beyond W33 and W35.**

**What did not.** The seed is even, so only that `bad-reads` run had unaligned requests. No real engine or block device, and at most 6 hosts.
"Held" speaks of these runs only: the open bugs break several such rows, and the first check's limits on each id still apply.

| Verdict | Ids |
|---|---|
| **Broken**: `restore --yes` keeps dependent writes (W35; `old-heir`, `lossy-restore`) | B1, and so B2, as in the first check. Every other image was a prefix. |
| **Broken**: the whole image stood still for over 30 s, while the newest went on. A host lost its route to the other site (S23; `no-link-host`), or died alone in a backlog (X10; `known-alone`). | B4, D10 |
| **Broken**: a source on old disks that starts with the link down serves (W33; `known-unheard`) | D1, D31 |
| Held, with the number of runs | B3 55, B6 53, B9 53, B10 55, B11 27, B12 4, B14 8, B15 55, D2 61, D3 61, D4 61, D5 61, D6 1, D8 60, D11 60, D12 3, D13 4, D15 6, D16 54, D17 55, D18 54, D19 58, D20 11, D21 58, D22 56, D23 54, D24 28, D25 61, D26 3, D27 3, D28 23, D30 5, D32 3, D33 2, D34 8, D35 2, D36 3, D37 55, D38 55, D39 12, D40 8, D41 3, D42 2, D43 13, D44 1, D45 4, D46 2, D47 32, D48 1, D49 1, D50 1, D51 1, D52 1, D53 1 |
| Held in the runs counted. The alarms below are not counted as held. | B7 60, D9 60, D14 53, D29 27, D7 1 (failing reads; see below for damaged files) |
| Not checked | B5 (bursts drained in 3 runs; the quarter was not measured), B8, B13, D54 (slews only), D55 (level for 60 s only) |

**Broken before, and not now.** `bad-reads` passed on both seeds (find 4). `known-pairs` and `pairs` passed (S4, S11). `foreign` passed, but find 1 showed on some seeds only, and W5 is open.

| Alarm | Cause | Repeats |
|---|---|---|
| `ancient-disks`: B7, D9 | The rig's fault. After `switchover --cancel` it kept using connections that were cut off, which give `ESHUTDOWN`, as the runbook says. | Not seen again unchanged, where the switchover was killed sooner and a later restore showed W35. Passed with a rig that reconnects. |
| `behind-whole`: D14, D29 | The rig's fault. `rejoin` now refuses, and asks for a `reload`, which the rig never runs. | The same unchanged. With the `reload`, `rejoin` succeeded in 3 of 3 runs that met the refusal. One then failed for want of `attach`; two attached, and the carried-back volume had every write. |
| `damage`: the run ended early | The rig's fault: it damages the new `shards/.owner`, and the node then refuses to start. The refusal is safe, but calls the folder another's and advises an empty one. The damage showed only at the next start, once after a promotion. | The same unchanged. With that file spared, 4 of 5 passed, as did one more that spared the checksums too. The passing runs gave each `verify` after damage 12 s at most. |
| That fifth run: D7 | **Unexplained.** After each of two rounds of damage, `verify` exited 2: a few ranges of 0.5 to 4 KiB that the damaged standby copy "cannot read". These were errors, not wrong bytes. The likely cause is damaged checksums, not yet mended. | The load was over 200. The rig wiped that copy, so whether it mends itself is unknown. |
| `large`: D14, D29 | **Not confirmed.** A rejoin under 4 to 10 MB/s of writes on a 30 MB/s link still had 123 MB to go after 98 s. Nodes reported slow disks and a starved processor, at a load of up to 290. | Passed once, unchanged. No control was run. |

One change to the product came after this check: a shard starts no batch while a receipt is over 1 s late.

## The check of 637f221, 6 January 2027

**Method.** As in the first check: every node ran as its own process on its own ext4, under a load that recorded each request and answer. The checker wrote none of the
product. The rig found 8 of 8 planted faults in each of 3 runs (two on 637f221, one on 01eeb30).

**Size.** 115 runs: 3.8 million writes, 1.4 million reads, 842 images and 315 power cuts, at a machine load of up to 280.

**Commits.** **637f221** had all 62 scenarios on the fresh odd seed 645175103, and 12 new ones (80 runs). 01eeb30 had 27 runs (seed 771350411), and a988f98 had 8; none of those broke a promise.
**The verdicts are of 637f221.** "Runs" counts those in which a check of that id passed: on 637f221, and on the later two. "Held" speaks of these runs only; other testers' finds break some such rows.
† marks an open bug that I saw in one run of its test in `tests/known_bugs`, on real processes of 637f221. Those were not rerun on later commits, and fixes for some have landed.

**Beside the rig.** 12 runs of a model check on sparse volumes of up to 600 GiB and odd sizes (tmpfs, ext4, XFS; block status; emptied, old and rotten files) found nothing.

| Find | | State |
|---|---|---|
| 1 | Adding a volume to one parted database destroys the last whole image of the others on that shard. | Seen on 637f221 and a988f98 |
| 2 | `promote --image whole` leaves a database at two moments if its detached host had returned. | The same |
| 3 | After a promotion that compares, a copy with one bad sector overwrites the sound one with marks. | The same |
| 4 | A detached shard's image is not copied to a replaced standby disk, and status hides that. | The same |
| 5 | Removing a volume from a stood-in shard leaves its second copy out of step. | The same |

Finds 1 to 4 came from reading and scripts of their own. The rig does not provoke them, and checks `@stale` only after `--image newest`.

| Id | Promise | Verdict | Runs | Method and evidence |
|---|---|---|---|---|
| B1 | Every promotable copy is a prefix | **broken** | 75; 35 | `restore --yes` keeps dependent writes (W35; `old-heir`, `lossy-restore`). Finds 1 and 2, and C1†, once the database is attached. Every other image fitted one moment. W29, W32 and R4b were not tried. |
| B2 | That copy passes recovery | **broken** | 68; 35 | Find 3: a served volume cannot be read. Finds 1 and 2: a page without its log record. No real engine was run. |
| B3 | A cycle applies whole or not at all | held | 73; 35 | Images after kills and power cuts of the standby. |
| B4 | A write of 30 s ago survives | **broken** | 43; 25 | The whole image stood still for over 30 s: S23 (`no-link-host`), and a host that dies alone (`known-alone`). The newest went on. S5, S20 and R4m were not tried. |
| B5 | A burst raises the lag by a quarter, and drains | not checked | 4; 1 | Short bursts and a 60 s outage drained. The quarter was not measured. |
| B6 | The lag is never too small | **broken** | 70; 35 | W31†. In the rig every image had all that any sample vouched for. R4c was not tried. |
| B7 | No write fails for the link or the standby | held | 80; 35 | No spared host had an error, or a wait of over 5 s. W5† fences the source, which counts under D31. |
| B8 | At most 1 ms at p99 | not checked |  | The machine was overloaded. H13 is open. |
| B9 | An image stays promotable in a resync | **broken** | 62; 32 | C1†: a carry-back spoils the older image. Bursts, outages and a disaster in a rejoin held. |
| B10 | A promoted copy takes writes | held | 69; 35 | Load on every export after each promotion. R4k's test† passed once. |
| B11 | The old primary cannot overwrite it | held | 25; 14 | Clients kept writing to the old site; every read at the new one was checked. |
| B12 | A burst never costs consistency | held | 6; 1 | Bursts of 6 s that fill the journals, and a 60 s outage. |
| B13 | 800 volumes, 60 hosts, 2 ms | not checked |  | At most 6 hosts. H12 and H13 are open. |
| B14 | A rolling disaster does no harm | held | 10; 4 | The link fell 1 or 8 s before the site. |
| B15 | Mail runs from the remote copy | **broken** | 69; 35 | Find 3. With sound disks, every promotion served what it did not withhold. |
| D1 | A read sees every answered write | **broken** | 80; 35 | W33 (`known-unheard`: old data). Find 3 and W37† (errors). Otherwise every read was right. W39 and W40 were not tried. |
| D2 | An answered write survives a restart | held | 80; 35 | Kills and restarts under load. |
| D3 | A flushed write survives a power cut | held | 80; 35 | All answered writes, flushed or not. R4a was not tried; 01eeb30 aims at it. |
| D4 | Trimmed ranges read as zeroes | held | 80; 35 | Reads and images; trims of up to 4 GiB in the model runs. |
| D5 | No partial or late write lands | held | 80; 35 | One probe each on a Unix socket and over TCP. W20† failed on 637f221; it is X6, and d649369 aims at it. |
| D6 | Bad requests get the listed error | held | 1; 1 | Ten bad requests; not the memory limits. |
| D7 | Damage is never served or shipped | **broken** | 9; 4 | Find 3 ships marks over a sound copy. No damage gave wrong bytes: standby files, the source's spool, chain and tails, and rot under load in volumes and checksums. |
| D8 | No crash | held | 79; 35 | No node or command died by itself. |
| D9 | No write fails for another host | **broken** | 80; 35 | H16† (a988f98 aims at it). H14 was not tried. No spared host suffered in the rig. |
| D10 | B4 holds with one machine away | **broken** | 15; 7 | As B4. Stopped, dead, paused, isolated, hung and full machines were survived. |
| D11 | The group catches up by itself | **broken** | 79; 35 | Find 5; S25†. Otherwise whole within 60 s. |
| D12 | A full disk loses nothing | held | 2; 1 | Full disks in storms, and a promotion on one. |
| D13 | etcd's loss has no lasting effect | **broken** | 5; 4 | H16†: with no etcd, a sound host answers no write. Killed and paused members, and an emptied etcd, held. |
| D14 | Commands can be run again | **broken** | 70; 35 | C5† and C7†: the command keeps failing. In the rig, killed commands could be run again. |
| D15 | Discarding needs `--yes` | held | 7; 5 | For `restore` and `reload`. Find 1 discards an image without `--yes`, but no answered write at the source. |
| D16 | No figure understates the lag | **broken** | 71; 35 | W31†. Both sites, `promote`, the newest image, second copies and metrics held in the rig. |
| D17 | `promotable` is true | held | 69; 35 | A promotion after the claim. W30, R4f and S8 were not tried. In find 3 the cut is promoted, but cannot be read. |
| D18 | Status names what is withheld | held | 68; 35 | The standby's status against each promotion. C6† names what it withholds only afterwards, but of the image from before a rejoin. |
| D19 | `serving` and `fenced` are true | held | 77; 35 | No sample said `serving` beside a dead node, and no write followed `fenced`. H16's false `serving` was not checked. |
| D20 | `survives_one_loss` is true | **broken** | 12; 7 | Find 4: true while one disk has a detached shard's only image. Kills and power cuts on the claim let the recovery point go on. |
| D21 | Status names each fault | **broken** | 77; 35 | Finds 4 and 5; H15†. Dead nodes, old disks and stalls were named. |
| D22 | `promote` needs no source, and one node less | held | 70; 35 | Also with a node missing. |
| D23 | An epoch begins once | held | 68; 35 | Killed and repeated promotions, with and without etcd. |
| D24 | Standby refuses, fenced is read-only | held | 26; 15 | Writes, reads and the last image. |
| D25 | No two nodes serve a shard | held | 80; 35 | Clients tried every node; a node missed two epochs. A deposed source that starts unheard (W33) was not run. |
| D26 | A promoted shard is rebuilt from its second copy | held | 4; 1 | Lost disks at a site with no standby. |
| D27 | The lost disk never serves again | held | 2; 1 | It was put back. The refusal beside a later image was not tried. |
| D28 | `salvage` exports all, or refuses | held | 20; 11 | The export was laid over the promoted cut. |
| D29 | `rejoin` makes a promotable standby | held | 27; 14 | Later images were checked. C3† and C4† leave a withheld database uncarried. |
| D30 | A switchover loses nothing | held | 3; 2 | Under load; killed, struck and cancelled. |
| D31 | An old source disk never serves | **broken** | 13; 5 | W33; W5†. With the link up, the group's own old and empty disks were refused. |
| D32 | An old standby disk never counts | **broken** | 8; 6 | Finds 4 and 5; R4j†; W5†. With every host running, old and empty disks were filled again. |
| D33 | A volume is never served as another | **broken** | 3; 1 | W5†: a trial's volume is served. Swapped and blank files were right. |
| D34 | `restore` without `--yes` loses nothing | held | 9; 4 | The restored site against the record. |
| D35 | `restore --yes` takes databases back whole | held | 3; 0 | Each database, and all others. R4d was not tried. |
| D36 | A half-restored volume never serves | **broken** | 4; 0 | C1†. Disasters in a plain restore, and drills, held. |
| D37 | `detach` never parts a database | **broken** | 69; 35 | Finds 1, 2 and 4. |
| D38 | Withheld volumes refuse clients | held | 69; 35 | Through restarts, a rejoin and a second promotion. |
| D39 | A reload stops nothing | **broken** | 15; 6 | H7†: a config is accepted that a node cannot take. Finds 1, 4 and 5 are harm done by a reload. No client noticed a reload. |
| D40 | Added and grown volumes | **broken** | 9; 5 | W36†: a drill shows a later size. Images after each change were right. |
| D41 | Removal needs an order | held | 4; 1 | Refused reloads, SIGHUP, and restarts on an old file. |
| D42 | A first copy or seed ends exact | held | 3; 5 | `verify` and images. |
| D43 | A drill shows one committed cut | held | 26; 15 | Drills all through storms. One alarm was the rig's; see below. |
| D44 | An ended drill gives errors | held | 2; 0 | Read again after faults. Other testers report a client that rides into the next drill. |
| D45 | `--at` gives the right point | held | 5; 0 | Drills, listed points and promotions; but see W36 under D40. |
| D46 | `promote --at` is atomic | held | 3; 0 | Killed and struck; not with a damaged history. Find 3 also follows `--at`. |
| D47 | `verify` is right | held | 36; 18 | Planted rot, and sound groups under load. |
| D48 | `verify --repair` mends | held | 1; 0 | Rot in one copy, under load. |
| D49 | Mutual TLS | held | 1; 1 | No certificate and a foreign one, at a node. |
| D50 | Only an operator gives orders | held | 1; 1 | Seven commands with a node's key. etcd was not tried, where E1 is open. |
| D51 | Files are for their owner | held | 1; 1 | Modes of a node's own files only. |
| D52 | Renewal needs no restart | held | 1; 1 | One renewal under load. |
| D53 | Old data opens; nodes upgrade singly | **broken** | 1; 1 | W37†. An upgrade from 0.1.0 under load held. None from 637f221, and no unknown version. |
| D54 | Clock faults give no wrong image | not checked |  | Slews of up to 8% gave right images and lags. No step or stall was made. W32 is open. |
| D55 | Resources stay bounded | not checked | 1; 0 | Memory and descriptors were level over a 60 s outage. That is too short, and disk was not measured. |

### Not checked

B8, B13, the quarter of B5, clock steps and stalls, and long outages. No real engine or block device, and at most 6 hosts. The rig's power cut drops the page cache, not a device's cache.
The 11 `hot-` scenarios use aligned requests, so W39 was not tried. No open bug whose test needs the simulator was run, nor S5 or S20.

### Alarms that were set aside

| Runs | Alarm | Why |
|---|---|---|
| 1 | `core-sick`: a torn 509-byte "sector" in two drills | It lay 1,040,384 bytes into a write of 1.3 MB, where the product parts it. The rig had an older step size. Mended; that seed then passed, though a seed does not fix the scheduling. |
| 1 | A 13th model run could not mount an XFS after the lab's `power-cut` | The lab's own command failed before the node started. Not traced. |

### Changes to the rig

It reconnects after `switchover --cancel`, runs the `reload` that `rejoin` asks for and then attaches, spares `shards/.owner` from damage, and knows today's step size.
`mend.py` adds rot under load, damage in the source's backlog, and a host that stays stood in for.

## The repeat on b1ead36, 6 January 2027

**What ran.** By a checker who wrote neither product nor rig. The rig found 8 of 8 planted faults, before it was changed and after. Then all 74 scenarios ran once, on the fresh odd
seed 674583863, 10 at once, at a machine load of 70 to 440: 1.7 million writes, 620,000 reads, 437 images and 182 power cuts. 68 passed, 4 broke as expected,
and 2 raised other alarms. Each of those two was repeated twice on its seed. Seven more runs passed: `stood-in` with a removal (674583864), `bad-reads` (23922239), and
`behind-newest`, `behind-whole`, `failback`, `detach` and `reloads` (674583865).
**No lost data or wrong answer was seen beyond W33 and W35.**

**What did not.** No real engine or block device, and at most 6 hosts. The power cut drops the page cache, not a device's cache. `guards`, `large` and the `hot-` scenarios use aligned requests.
No test of `tests/known_bugs` ran, nor `big_model.py`, nor the scripts of the early check's finds 1 to 4, which the rig does not provoke.
"Held" speaks of these runs only: the open bugs break several such rows (R4p, W29, R4b, W32, W40, W20, R4c, E1, S11, S20, R4m, H14 and others), and the earlier checks' limits on each id still apply.

| Verdict | Ids |
|---|---|
| **Broken**: `restore --yes` keeps dependent writes (W35; `succession`, `lossy-restore`) | B1, and so B2, as before. Every other served image was a prefix. |
| **Broken**: the whole image stood still for 39 s, while the newest went on. A host died alone in an outage (S3, X10; `known-alone`). | B4, D10 |
| **Broken**: a source on old disks that starts with the link down serves (W33; `known-unheard`) | D1, D31 |
| Held, with the number of the 74 runs | B3 68, B6 65, B7 74, B9 62, B10 68, B11 26, B12 6, B14 10, B15 68, D2 74, D3 74, D4 74, D5 74, D6 1, D7 9, D8 73, D9 74, D11 73, D12 3, D13 5, D14 67, D15 5, D16 66, D17 68, D18 67, D19 71, D20 12, D21 71, D22 69, D23 67, D24 27, D25 74, D26 4, D27 3, D28 21, D29 27, D30 6, D32 8, D33 3, D34 6, D35 2, D36 3, D38 68, D39 10, D40 7, D41 2, D42 5, D43 23, D44 2, D45 6, D46 3, D47 35, D48 1, D49 1, D50 1, D51 1, D52 1, D53 1 |
| Held in the runs counted; see the second alarm | D37 68 |
| Not checked | B5 (bursts drained in 3 runs; the quarter was not measured), B8, B13, D54 (slews only), D55 (level for 60 s only) |

**Broken before, and not now.** `no-link-host` passed (S23), and so did `stood-in` on a seed divisible by 4 (the early check's find 5). One run each.

| Alarm | Cause | Repeats |
|---|---|---|
| `old-disks`: the run ended early | The rig's fault. Its salvage check crashed on a promoted image with a 509-byte "sector" torn where a long request is parted, which its own prefix check allows. | Passed twice with the mended rig. Whether they met such a sector was not recorded. |
| `behind-newest`: B2, D37 | Judged the rig's fault. It asked for a prefix from `@stale` of a volume that was added seconds before the disaster, whose first copy ended about when the source died. One sector had other bytes than were written. Status had named the volume as unprotected, `promote` withheld it, and the documents say that such a volume may be incomplete. Why the tear lay in that very sector, off a 4 KiB boundary, was **not traced**. | Passed once with that check unchanged, and once with it narrowed. The logs are in `/tmp/promises-final`. |

**Changes to the rig.** The source's `unconfirmed_lag_seconds`, and its metric, vouch where `lag_seconds` is null, so B6 and D16 are as strict in an outage as before. The salvage check
keeps a torn sector's bytes. One check is narrower: `@stale` need not be a prefix for a database with a new volume that status named as unprotected, unless it was left behind.
The last two changes were made during the 74 runs. The null `promotable` and the new export names needed no change.

## The check of 5fa821a, 6 January 2027

By a tester who wrote none of the product. **Commit 7393dad** (its `src/` is that of 5fa821a), **seed 454919771**, fresh and odd. No fix that landed after 12:10 was checked.
The unchanged rig found 8 of 8 planted faults. All 74 scenarios then ran, 4 at once, at a load average of 200 to 690: 1.8 million writes, 675,000 reads,
397 images and 170 power cuts. 65 passed, 4 broke only as expected (W35, S3, W33), and 5 raised an alarm about time.
Beside it ran a script of its own (lasting faults, judged by the lab's checker, on the programs of 5fa821a) and two new scenarios.

"Held" speaks of these runs only. The open bugs of journal/bugs/open.md and the other testers' finds break several such rows, and no test of `tests/known_bugs` ran.
There was no real engine or block device. The rig's power cut drops the page cache, not a device's cache.

| Id | Verdict | Runs in which a check of it passed | Evidence and limits |
|---|---|---|---|
| B1 | **broken** | 67 | W35 in `lossy-restore`, `time-travel` and `alone`. Every other served image was a prefix. W29, W32 and R4b were not tried. |
| B2 | **broken** | 65 | Only as B1 (W35). No real engine ran. |
| B3 | held | 65 |  |
| B4 | **broken** | 38 | S3 (`known-alone`: 40 s, 2 runs of 2). Finds core-1 to core-6: 46 to 52 s lost with one sick machine. The newest image went on in each. |
| B5 | draining held; the quarter **not established** | 3 | `bench burst` (4 hosts, 8 MB/s on 6, 60 s) drained with a right image. Its lag peaked at 0.84 of the length, against a floor of 0.33, and the way back took 3.4 times the ideal. The load average was 380 to 500 and there was no control, so repeat it on a quiet machine. |
| B6 | held | 63 |  |
| B7 | held, with 3 alarms | 74 | See the alarms. |
| B8 | **not checked** |  | 1 ms cannot be measured at this load. H13 is open. |
| B9 | held | 59 |  |
| B10 | held | 66 |  |
| B11 | held | 21 |  |
| B12 | held | 3 |  |
| B13 | **not checked** |  | One try with 60 hosts and 4 standby nodes never became ready in 600 s; its nodes logged starvation. At most 6 hosts otherwise. H12 and H13 are open. |
| B14 | held | 13 |  |
| B15 | held | 65 |  |
| D1 | **broken** | 74 | W33 (`known-unheard`). Every other read was right. |
| D2 | held | 74 |  |
| D3 | held | 74 |  |
| D4 | held | 74 |  |
| D5 | held | 74 |  |
| D6 | held | 1 |  |
| D7 | held | 9 |  |
| D8 | held | 73 |  |
| D9 | held, with 3 alarms | 74 | See the alarms. H14 was not tried. |
| D10 | **broken** | 11 | As B4. |
| D11 | held, with 1 alarm | 73 | See the alarms. |
| D12 | held | 3 |  |
| D13 | held | 5 |  |
| D14 | held | 67 |  |
| D15 | held | 7 |  |
| D16 | held | 63 |  |
| D17 | held | 66 |  |
| D18 | held | 65 |  |
| D19 | **broken** | 70 | core-1: `serving` while a host answered no write. It held in the rig. |
| D20 | held in the rig | 14 | In core-2 both sites said `survives_one_loss` while the whole image fell 46 s behind. See also clients-1. |
| D21 | **broken** | 71 | core-1, core-2 and core-6: a stall with no cause, or "the cause is not in this site" in both sites. It held in the rig. |
| D22 | held | 67 |  |
| D23 | held | 65 |  |
| D24 | held | 22 |  |
| D25 | held | 74 |  |
| D26 | held | 3 |  |
| D27 | held | 2 |  |
| D28 | held | 19 |  |
| D29 | held | 24 |  |
| D30 | held | 6 |  |
| D31 | **broken** | 12 | W33. With the link up, old and empty disks were refused. |
| D32 | held | 8 |  |
| D33 | held | 3 |  |
| D34 | held, with 1 alarm | 8 | See the alarms. |
| D35 | held | 2 |  |
| D36 | held | 2 |  |
| D37 | held | 66 |  |
| D38 | held | 66 |  |
| D39 | held | 11 |  |
| D40 | held | 7 |  |
| D41 | held | 2 |  |
| D42 | held | 5 |  |
| D43 | held | 22 |  |
| D44 | held | 2 |  |
| D45 | held | 4 |  |
| D46 | held | 3 |  |
| D47 | held | 33 |  |
| D48 | held | 2 |  |
| D49 | held | 1 |  |
| D50 | held | 1 |  |
| D51 | held | 1 |  |
| D52 | held | 1 |  |
| D53 | held | 1 |  |
| D54 | held |  | New `clock-faults`, one run: 6 wall steps (packet stamps too), 8 jumps and 9 freezes of the raw clock, of 2 ms to 1.5 s, at least 2.2 s apart, by LD_PRELOAD. 24 images and all lags were right. No control shows that the shim took effect. W32 and R4c were not tried. |
| D55 | held, for 6 minutes | 1 | New `very-long-outage`, one run: source memory rose from 69-85 to 89-112 MB, by 1 MB or so in the last minute. Descriptors and the standby were level. Source disks of 320 MB peaked at 243 MB and gave space back; no write failed. Hours and large volumes were not tried. |

### Alarms about time

Each passed that check when repeated once on its seed. I put them down to the machine's load, but did not trace them.

| Run | Alarm |
|---|---|
| `sick-disks`, `crowded`, `core-sick` | B7, D9: a write on a spared host waited 5 to 10 s, and was then answered. |
| `lossy-restore` | D34: the lag was still 4 to 6 s after 60 s; status called all standby nodes starved. The repeat showed only W35. |
| `large` | D11: the lag was still 15 s after 60 s; status called two standby disks slow. |

### The alarm that the last check did not trace

`behind-newest`, seed 674583863: sector 3942 of the withheld `new13576.log@stale` was torn, off a 4 KiB boundary. **It is the edge of an unfinished first copy, and no bug.**

`Copier::on_run` (source/copier.cc) steps over a hole, and then goes on in steps of 128 KiB from where the hole ends. A trim that is still in the journal is a hole to the byte.
The record has a trim of sectors 3677+8, answered 0.6 s before the disaster, that ends at byte 1,875,665. Add 131,072: 2,006,737, which lies inside the 509-byte sector 3942 (2,006,478 to 2,006,986).
So the promoted cut lay before the copy's last step. Status had named the volume, and `promote` withheld it.

A script showed it on real processes, once each way: with an unaligned trim the image ends exactly a multiple of 128 KiB after the trim, without one on a 4 KiB
boundary, and all before the edge is right. The narrowed check is sound.

## The repeat on 909495f, 6 January 2027

**What ran.** By a checker who wrote neither product nor rig. The unchanged rig found 8 of 8 planted faults. Then all 74 scenarios ran once, on the fresh odd
seed 1038556171, 14 at once, at a machine load of about 180 to 400: 1.5 million writes, 580,000 reads, 449 images and 185 power cuts. 68 passed, 2 broke only as expected,
and 4 raised other alarms. Each of those four was repeated on its seed.
**No lost data or wrong answer was seen beyond W33 and W35.**

**What did not.** No real engine or block device, and at most 6 hosts. The power cut drops the page cache, not a device's cache. `guards`, `large` and the `hot-` scenarios use aligned requests.
No test of `tests/known_bugs` ran, nor `big_model.py`. The rig makes a host die alone by restarting it in an outage, but such a host now stays mirrored, so that case is tried less than before.
"Held" speaks of these runs only: the open bugs break several such rows, and the earlier checks' limits on each id still apply.

| Verdict | Ids |
|---|---|
| **Broken**: `restore --yes` keeps dependent writes (W35; `succession`, `alone`) | B1, and so B2, as before. Every other served image was a prefix. |
| **Broken**: a source on old disks that starts with the link down serves (W33; `known-unheard`) | D1, D31 |
| **Not settled**: `rejoin` kept refusing in `behind-whole`; see the first alarm | D14 68, D29 27 |
| Held, with the number of the 74 runs | B3 67, B4 37, B6 64, B9 64, B10 67, B11 26, B12 6, B14 15, B15 67, D2 74, D3 74, D4 74, D5 74, D6 1, D7 9, D8 73, D10 12, D11 73, D12 2, D13 4, D15 5, D16 65, D17 67, D18 67, D19 72, D20 12, D21 72, D22 67, D23 66, D24 27, D25 74, D26 3, D27 2, D28 23, D30 4, D32 7, D33 3, D34 6, D35 2, D36 4, D38 66, D39 13, D40 9, D41 4, D42 4, D43 25, D44 4, D45 7, D46 3, D47 34, D48 2, D49 1, D50 1, D51 1, D52 1, D53 1 |
| Held, but for the second and third alarms | B7 73, D9 73, D37 68 |
| Not checked | B5 (bursts drained in 4 runs; the quarter was not measured), B8, B13, D54 (slews only), D55 (level for 60 s only) |

**Broken before, and not now.** `known-alone` passed (B4, D10), in one run. S20, S26, S29 and R4m are still open against those ids.

| Alarm | Cause | Repeats |
|---|---|---|
| `behind-whole`: D14, D29 | **New; possibly a product bug.** A volume was added to db000 after the cut that `promote --image whole` took. The operator attached db000, and a second `attach` said "No database is withheld". Yet `rejoin` refused: "db000 must be carried back", and advised `reload` or `attach`. After the `reload`, status named the new volume as withheld, and `rejoin` refused in the same words for 40 s. The rig never attaches again there. The refusal says that nothing was changed. Not among the open bugs; the changelog has similar refusals, but not this one. | The same unchanged. A copy of the rig met it too, and there another `attach` succeeded. That run was ended at the deadline, so **whether `rejoin` then succeeds was not seen**. |
| `detach`, `withheld`: D37, and D14 in the first | The rig's fault. It expects a host that restarted in an outage to die unmirrored. As the changelog says, it now stays mirrored: a neighbour stood in, and `detach` rightly refused. Both runs ended there. | Both passed with mirrors off, in a copy of the rig. |
| `succession`: B7, D9 | **Not confirmed.** In a rejoin, a write on a spared host waited 6.3 s, and was then answered. The load was about 350, and status called that node's processor starved. Not traced. | Passed once, at a lower load. No control was run. |

## The check of 98fa224, 6 January 2027

**What ran.** By a checker who wrote none of the product. The rig found 8 of 8 planted faults on f0cbeae, 98fa224 and 7cba1b1. On **98fa224**, 77 scenarios ran once, on the fresh odd seed 394198107,
five at once, at a machine load of 100 to 500: 2.3 million writes, 860,000 reads, 555 images and 228 power cuts. 74 passed. A first start was abandoned after three runs, two of which missed time limits:
its labs shared one slice of the cores. On **7cba1b1**, 27 runs had odd settings (seed 906248557), among them new scenarios that move the standby's copies. **Those found lost data.**

**What did not.** No real engine or block device. The power cut drops the page cache, not a device's cache. "Held" speaks of these runs only: the open bugs break several such rows.

| Verdict | Ids |
|---|---|
| **Broken, new**: after a reload moves a shard's standby home, that copy lacks writes, counts as current and is promoted (7cba1b1; [since fixed](../bugs/comparison-overtakes-batches.md)) | B1, B2, B3, D4, D32, D39; with that image also B14, D17 and D28 |
| **Broken**: `restore --yes` keeps dependent writes (W35) | B1, and so B2 |
| **Broken**: a source on old disks that starts with the link down serves (W33) | D1, D31 |
| Held on 98fa224, with the number of runs | B4 42, B6 68, B7 77, B9 64, B10 71, B11 25, B12 2, B15 71, D2 77, D3 77, D5 77, D6 1, D8 76, D9 77, D10 13, D11 76, D12 2, D13 4, D14 71, D15 5, D16 69, D18 70, D19 75, D20 16, D21 75, D22 72, D23 70, D24 26, D25 77, D26 3, D29 28, D30 4, D33 3, D34 5, D35 1, D36 2, D37 71, D38 71, D40 8, D41 5, D42 4, D43 26, D44 2, D45 6, D46 3, D47 35, D48 2, D49 1, D50 1, D51 1, D52 1, D53 1 |
| Held in those 77, none of which moves a copy | B3 71, B14 8, D4 77, D17 71, D28 19, D32 7, D39 14 |
| Held, with the first alarm below | D7 9 |
| Not checked: no run put the lost disk back | D27 |

| Id | Verdict | Evidence |
|---|---|---|
| B5 | Draining held. The quarter is **not established**. | Five bursts at 4/3 of the link, of 30 to 45 s (one on 98fa224, four on 7cba1b1). At their end the lag was 0.30, 0.32, 0.44, 0.45 and 0.63 of the length. Plain TCP filled the link in the four that tried it. The load was over 100, so the nodes may have been starved. |
| B8 | **Cannot tell** (7cba1b1) | The p99 without replication was 16 to 114 ms. With it, the lab did not keep up with 5,000 writes a second, and the p99 was 3.5 to 9.7 s. H13 is open. |
| B13 | The order held. The 2 ms was **missed**, on an overloaded machine. | 60 hosts, 800 volumes, 12 standby nodes, a cut period of 100 ms, a light load (98fa224). A rolling disaster, and a burst at four times the link in which all 60 backlogs left their journals: both images were prefixes, no older than vouched for, and a planted write was found in each. 3 and 5 nodes held a reply for over 2 ms, up to 135 ms, at a load of 300 to 530. |
| D54 | Held, 2 runs | Wall steps, and jumps and freezes of the raw clock, at least 2.2 s apart, alone and amid faults. A control shows that the shim steps a node's wall clock. W32 and R4c were not tried. |
| D55 | Held for 5 minutes (f0cbeae) | 1.8 GB in an outage, past every cap. Source memory went from 48 to 54 MiB, and descriptors were level. The disk peaked at 261 MiB, fell to 66, and rose to 86 as the volumes filled. |

| Alarm | Cause |
|---|---|
| `damage`: D7 | A damaged standby copy had 307 unreadable blocks, still unmended after 11 s. Status named them. Errors, not wrong bytes. Five promotions after such damage were right. |
| `core-source`, `alone`, odd settings: a torn 509-byte sector | The rig's fault: each lay exactly where a long write is parted for a journal of 1 MiB, which it did not allow for. Not repeated. |
| `hot-rot-outage`, odd settings: one block stays unreadable | Probably rot in the only copy of a block written in the outage. Not repeated. |
| `damage-stays`, odd settings: `verify` cannot reach a damaged copy for 40 s | **Not traced.** The copy had probably stopped. |
| Three trials of the odd settings on f0cbeae | Two were the rig's: disks too small, and shards that it did not know. In the third, with cuts every 1 ms, the lag stayed at 10 s on the busy machine. |

## The check of dd7b818, 6 January 2027

**What ran.** All 83 scenarios, once, on the fresh seed 255784000, after the last change to the product. The rig is by checkers who wrote none of the product, but
the helper who was to run it never started, so **a developer ran it and read the breaks**. It found 8 of 8 planted faults. The machine's load was 300 to 500.
It recorded 1.8 million writes, 650,000 reads, 501 images and 224 power cuts. 76 runs passed, among them all that move a standby's copies.

| Verdict | Ids |
|---|---|
| **Broken**: `restore --yes` keeps dependent writes (W35; 4 runs) | B1, and so B2 |
| **Broken**: a source on old disks that starts with the link down serves (W33) | D1, D31 |
| Alarm in `damage-stays`: a standby copy with a damaged journal stopped, and said that it must be rebuilt. The scenario wants it to mend itself. No answer was wrong. | D1, D7, D11 |
| Alarm in `behind-whole`: a volume that the promotion had lost took no writes. Status asked for the `reload` that the manual gives, and the scenario had not run it. | D29 |
| Not measured | B8, B13, and B5's quarter: see the check before |
| Held in every run that checked them | All others |

## After `confirm`, one flush and widened writes

A model that wrote none of the product ran 40 scenarios on 6f27e9a, on fresh seeds, at a load of 130 to 170. They recorded 789,000 writes, 256,000 reads, 204 images and
219 power cuts, and all 8 planted faults were found. Wide damage to the last sync was mended 22 times and refused twice. Another ran 11 more on c2b7aee, with 214,000 writes.

No loss or wrong answer was seen. One scenario raised an alarm in all three of its runs: `confirm` at a deposed site reached the promoted one, refused, and fenced the old site,
whose read-only exports then answered reads. The manual allows that, and the scenario does not.

Not checked: most faults that last, the 1 and 2 ms, real engines, devices and TCP clients.

## With the comparer, the mover and local copies

On 510c87a, 23 of 24 runs with fresh seeds passed, and all 17 planted faults were found. The check now compares every copy's bytes itself.
The one alarm was the check's, by arithmetic: a power cut met an unanswered write of over a quarter of the journal, and a part ended inside one of the check's 509-byte sectors.
The manual did not say that such a write is stored in parts, and now does.

## With handovers, snapshots and rollbacks

By a model that wrote none of the product, on tmpfs and a shared machine, with full volumes of 4 to 12 MiB and fresh seeds. Clients now follow `exports`, while stale ones
keep their connections, send a read and a write after the new owner's first write, and dial every old name on every node. [Snapshots](attacks-on-snapshots.md) are read again throughout the faults.

| Build | Runs | Record | Result |
|---|---|---|---|
| ba243c1, before these features | 9 | 176,000 writes, 56 images | Rot in a local copy outlasted `verify`. One page of the manual allowed that and another did not; both do now. |
| b6604d4 | 20 | 330,000 writes, 131,000 reads, 120 images, 17 moves, 7 handovers, 17 snapshots, 141 bitmaps, 5 rollbacks | 19 passed. In one, [a spanning database could not go home](../bugs/no-way-home.md). |
| 3962504 | 13 | 145,000 writes, 51 images, 4 moves, 2 handovers | All passed, that one's seed too, and all 19 planted faults were found. |

No answered write was lost, no old owner or export name answered, no snapshot changed, and no bitmap missed a block.

| With two labs on four cores | Writes paused | Other databases' longest write |
|---|---|---|
| 13 moves | 1.7 to 3.1 s | 158 ms; with one lab, 16 ms in four moves |
| A host and its disk are lost, once | 17 s | 75 ms |
| With `move_after` at 5 s: a power cut, twice | 7 s | 152 ms |
| The same: frozen, or cut off, once each | 11 s | 114 ms |

Four older checks were wrong, and were changed by their user. The next section has a second reading.

- A sector now passes as torn only if it is exactly an unanswered write up to the end of a part, and the right earlier value after it.
- Clients kept connections that a cancelled switchover had cut off, against the runbook.
- `serving` beside a dead node is right once its volumes are served elsewhere.
- Rot may stay in a local copy after `verify`, but must not spread.

Not checked: racks, frozen clocks, `--keep`, `rollback --at`, eviction by a flood, TCP and kernel clients, real engines, and the 1 and 2 ms.

## The repeat on cca5a82

By two other models that wrote neither product nor check, on the fresh seed 442270000, in two sittings. **All 28 runs passed, and all 19 planted faults were found**, with 465,000 writes, 154,000 reads,
149 images, 19 moves, 7 handovers, 19 snapshots, 182 bitmaps, 5 rollbacks and 4 backups. The first sitting ran out of time: it ended 10 runs, and stopped six midway with no alarm so far.

| Printed, not judged | Moves paused writes | Other databases' longest write |
|---|---|---|
| Those 10: six labs overloaded eight cores | 2.3 to 9.5 s; three for over 5 s | 465 ms |
| The other 18: three labs on eight cores | 1.1 to 2.0 s | 160 ms; two of seven were over 100 ms |

| Changed check | As strict as the manual allows? |
|---|---|
| Torn sector | For that sector, yes. But, as before, a long unanswered write passes with later parts and without its first, which the manual does not allow. |
| `ESHUTDOWN` | Hanging up is right, but nothing checks that the error lasts. A stricter copy kept 88 such connections in moves and handovers: all 4,578 later reads were refused. It met no cancelled switchover. |
| `serving` | **No.** It may be true 10 s before another node serves, which is longer than most handovers here. In the stricter copy it was never early, in three handovers. |
| Rot in a local copy | Yes: only the planted blocks of that file are spared. |

That copy made four runs, three at once on four cores, and raised three alarms. Its D19 was its own fault: it looked for later writes in the record of a load that had ended.
In `handover-stale`, before any fault, and in `handover-lost`, the group did not settle in 60 s (D11; seed 442278000). The lag was 1.2 s, and status called both standby nodes starved.
The cores were 88 to 99% busy, and over 50 threads waited for them. On cores that were 38 to 75% busy, both settled and passed on that seed, with the usual check. That fits starvation, and does not prove it.

## With the witness, moves to any node and the mended rollback

By a model that wrote none of the product, on tmpfs and a shared machine, two labs on four cores, with full volumes of 4 to 8 MiB and fresh seeds.
**The new features were checked in their authors' builds, before their last changes.** Each scenario ran once.

The check is stricter in two ways. After `serving` beside a dead owner, each of its volumes must take a write that was sent within 1 s; a planted claim that is 2 s early is found.
And a connection that got `ESHUTDOWN` must stay refused. Where the build has them, four commands in ten run with `--json`, and every problem's code must be in the runbook.

| Build | Runs | Result |
|---|---|---|
| fbefb49: handovers, moves, power cuts, snapshots, a rollback, a failback | 8 | All passed. `serving` was never early. |
| The witness | 7 | The sites never both answered, and every image was a prefix. Without leases they do, and the check saw that. All 7 raised one alarm: the runbook did not have the new codes yet. |
| `move --to` and `--copies`, also amid faults, with an old holder's return, and with two hosts lost in turn | 7 | 6 passed, and no answered write was lost. In one, **two moves deleted a shard's only snapshots**, at a site that had been the standby. Neither the command nor `status` said so. |
| Rollbacks, struck midway | 2 | Both passed. Their snapshots could not be deleted, and half of one could not be attached. |

| With `promote_after` at 5 s | |
|---|---|
| A dead, frozen or cut-off site, and the rolling disaster: writes at the other site, five times | 4.6 to 5.2 s after that time |
| The witness, the link or the standby is lost alone, eight times | No error. The longest request took 0.17 s. |
| Without that key: `promote`, which reaches only the standby and the witness | The old source answered nothing after the new one's first write. |

On 4bf61a6, which has the witness, its two disasters ran again with local copies and unaligned writes, with the same result. A forgotten move and a deposed site's return passed there too.

Eleven moves to a third node paused writes for 1.2 to 3.2 s. Other databases waited up to 142 ms, in six of them for over 100 ms.

Not checked: an owner that is lost while a third node is filled, racks, a witness on an old disk, `--without-witness`, frozen clocks, TCP and kernel clients, real engines, and the 1 and 2 ms.
