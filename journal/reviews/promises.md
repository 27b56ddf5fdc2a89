# What Tidemark 0.3.0 promises, and what was checked

B is the customer's brief, D the manual, and X an exception that the manual makes. **The brief's wording is the promise. An X does not excuse a break of it.**
A missing id is no longer in use. [The first check](promise-check-of-0.3.0.md) and [the second](promise-check-with-healing.md) have the method, the builds and each alarm.

- *Answered* means answered with success. A *depends on* B if B was answered, or seen by a read, before A was sent, on any volume of any host.
- An *image* is what the exports show after a promotion, or in a drill. It is a *prefix* if it holds no write without all that the write depends on.
- *Runs* counts those in which a check of that id passed and none failed: in the first check, and in the second. It speaks of these runs only, and [the open bugs](../bugs/open.md) break some such rows.
  "None" means that these checks say nothing. The project's own tests may.

## The brief

Each image had to fit one moment of the recorded requests, no earlier than any status, metric or `promote` had vouched for. Each error or wait of over 5 s needed a fault of that host.

| Id | Promise | Runs | Note |
|---|---|---|---|
| B1 | Every copy that can be promoted is a prefix of the answered writes, over all volumes. | 48; 32 | |
| B2 | That copy passes the engine's log-replay recovery. | 48; 28 | By B1 alone: no engine ran. |
| B3 | The standby takes a cycle whole or not at all. | 55; 28 | |
| B4 | With a healthy link that carries the load, a write answered over 30 s before a disaster survives. One failed or sick machine is no excuse. | 24; 12 | With no lasting fault. A host that dies unmirrored breaks it (K52). |
| B5 | A burst above the link may raise the lag to about a quarter of its length. The backlog then drains. | 2; 0 | Short bursts drained. The quarter was not measured. |
| B6 | The reported lag is never too small. | 55; 28 | |
| B7 | No write fails because the link or the standby is down. | 52; 35 | Writes waited for over 5 s on starved hosts. |
| B8 | Replication adds at most 1 ms at p99. | None | Missed: see [the figures](../../docs/performance.md). |
| B9 | In a resync, the last consistent image stays intact and promotable until the new one is complete. | 45; 26 | |
| B10 | A promoted copy takes writes. | 47; 28 | |
| B11 | The old primary cannot overwrite it. | 21; 10 | |
| B12 | A burst that fills the journal never costs the standby its consistency. | 2; 0 | |
| B13 | The cut holds over 800 volumes on 60 hosts, and pauses no write for over 2 ms. | None | At most 5 hosts ran, and no pause was timed. |
| B14 | If the link drops and the site dies 8 s later, the half-received cycle does no harm. | 7; 4 | |
| B15 | Mail runs from the remote copy when the primary is lost. | 48; 28 | |

## Order and lag

Each read was held against the writes before it. After each fault, both sites had to be whole within 60 s with no command.

| Id | Promise | Runs | Note |
|---|---|---|---|
| D1 | A read sees every answered write, on any connection, and nothing that was never written. | 62; 37 | |
| D9 | No write fails because the link, the standby or another host is down. None waits for the link. | 52; 35 | As B7. |
| D10 | B4 holds with one machine dead or sick in either site. | 1; 0 | |
| D11 | After a burst, an outage or a node's return, the group catches up and rebuilds its copies with no command. | 53; 37 | Often not within 60 s on starved hosts. |
| D13 | Losing one etcd member has no effect. With none, running nodes take writes. An empty etcd is refilled with no restart. | 7; 0 | |
| D16 | Neither site understates the lag, in `status`, metrics or `promote`. With no bound it is null. | 55; 28 | |
| D54 | Wall clocks may step. One clock fault costs a cut, never a wrong image. | None | |
| D56 | With a healthy link the lag is usually under 1 s. Catching up takes the backlog divided by the spare bandwidth. | None | |
| D57 | A failed host with no stand-in is left behind, and the newest image goes on. The whole image is never given up unasked. | 0; 1 | |
| D58 | A host with no route, or a thin one, ships through a neighbour. | None | |
| D59 | Link traffic stays within `bandwidth_cap`. `limit` overrides it, and outlasts an empty etcd. | None | |
| D60 | The 1 ms holds below the peak. No cut delays a write beyond `cut_hold_limit`. | None | As B8. |

## Durability and disks

Each node had an ext4 of its own. A power cut dropped what it had not synced. Disks were filled, hung, emptied and put back.

| Id | Promise | Runs | Note |
|---|---|---|---|
| D2 | An answered write survives a kill or a restart of its node. | 62; 37 | |
| D3 | It survives a power cut, flushed or not. | 62; 37 | |
| D7 | Damage in a journal, staging, spool or the history is never served, shipped or applied. | None | |
| D8 | A bad disk, peer or config gives an error, never a crash. | 60; 37 | |
| D12 | A full disk loses nothing. The standby stays promotable, source writes wait, and all goes on once space is freed. | 1; 0 | |
| D31 | An old or empty source disk never serves or ships. | 11; 4 | |
| D32 | An old or empty standby disk never counts, and is filled again by itself. | 9; 1 | |
| D33 | A volume's file or device is never served as another. | None | |
| D55 | Memory and disk stay within the sizing page. A sixteenth of each file system, up to 1 GiB, stays free. | None | |
| D61 | Every block has a checksum. A bad one is repaired from another copy, or reads as an error. | 3; 0 | |
| D62 | Each node reads all its data every 30 days, or reports `scrub-behind`. | None | |
| D63 | Where no checksum decides, both versions are kept in `disputed`. Once they are deleted, every copy takes the export's. | None | |
| D64 | A node refuses another node's or group's folder, and does not start while its clone runs. | None | |
| D65 | An adopted file or device is served in place. A copy overwrites data on one only with `overwrite-VOLUME`. | None | |
| D66 | `trust-this-disk` never overrules a node that knows of later writes. A volume under `trust-volume` is compared before any handover or switchover. | None | |

## Failover, rejoin, switchover and restore

Commands ran amid faults, and about a third were killed and run again. Clients kept trying the old site.

| Id | Promise | Runs | Note |
|---|---|---|---|
| D14 | Every command can be interrupted and run again. | 52; 29 | |
| D15 | A command that discards anything says what, and needs `--yes`; only `snapshot delete` does not. A refusal changes nothing. | 11; 2 | |
| D22 | `promote` needs nothing from the source, works with one standby node missing, and exits 0 only once every export takes writes. | 47; 29 | Was broken if the cut lacked a shard (N265). |
| D23 | An epoch begins once, however often `promote` runs. | 48; 27 | |
| D24 | The standby refuses clients. A fenced site refuses writes, and offers its last image as `VOLUME@stale`. | 22; 9 | |
| D25 | No two nodes serve one shard. A host that has lost a shard shows and takes no more of its data. | 62; 37 | |
| D26 | A promoted site keeps its second copies current, and `restore` uses them. | 3; 2 | |
| D27 | A restore refuses while a silent node may have a later image or the only data. A disk whose loss was accepted no longer counts. | 3; 1 | |
| D28 | `salvage` exports every write that the failover lost, or exits 1. | 16; 8 | |
| D29 | `rejoin` makes the deposed site a promotable standby. No lost write comes back, apart from D69. | 20; 8 | Was broken after half a rollback (N200). |
| D30 | A switchover loses nothing, and the sites never take writes at once. If it fails or is cancelled, the old source writes again. | 7; 3 | |
| D34 | `restore` without `--yes` loses nothing, and returns when the volumes take writes. | 11; 2 | |
| D35 | `restore --yes` takes each named database back whole. Others keep all their writes. | 2; 0 | |
| D36 | A half-restored volume never serves. A promotion withholds it, and `attach` needs `--even-if-mixed`. | 2; 0 | |
| D67 | With a host left behind over 30 s, `promote` makes you choose. `newest` withholds its databases. `whole` takes all to one moment. | 0; 1 | |
| D68 | `promote` fences the old nodes that it reaches, and names the others. | None | |
| D69 | A rejoin carries withheld databases' current data back, unless they were rolled back or attached. | 0; 1 | |
| D70 | A rejoin sends only what either site changed, and keeps the lost writes on each node. | None | |
| D71 | Until a rejoin commits, `promote --image before-rejoin` serves the old image. | None | |
| D72 | A source that restarted as a whole serves nothing until the standby answers or `confirm` is run. | 22; 9 | |
| D73 | `promote --without-etcd` works, or names the nodes that it lacks. | 6; 2 | |
| D74 | With both standby copies of a shard gone, `detach` lets the rest be promoted. | None | |
| D75 | With a dead promoted node, `rejoin --without-node` protects the other databases. | None | |
| D76 | On a promoted site, `promote` fails if `--at` or `--image` names something else. | None | |
| D77 | A restore first saves what it overwrites. Onto a new machine, an unmirrored shard needs `--without-old-host`. | None | |
| D78 | Cancelling a switchover with the other site down needs `--yes`. | None | |

## Local copies and handovers

Clients kept trying every old name on every host. After each handover or move, every sector was read.

| Id | Promise | Runs | Note |
|---|---|---|---|
| D79 | With `can_hand_over`, a failed host's databases start on their local copies after `move_after`, with no command. That needs no link. | 18; 10 | Was broken beside an absent or full third voter (N198, N199). |
| D80 | A handover or `move` loses no answered write, and fails none on other hosts. | 45; 35 | |
| D81 | `move` pauses a shard briefly. Databases run while a copy catches up. | 32; 4 | |
| D82 | Without `--yes`, `move` only plans. Blocked for 10 s, it changes nothing. Interrupted, it leaves each shard on one host. | 20; 3 | |
| D83 | A node that was stopped on purpose is handed over only by `move`. | 1; 0 | |
| D84 | A standby host can just be rebooted. A host with an empty folder fills itself. | 49; 36 | |
| D85 | Mirrors go to other racks while two nodes outside the rack run. Copies are first placed so, and `drain` keeps racks apart. | None | |
| D86 | A returning copy, a switchover, a rejoin and a restore move only the blocks that differ. | None | |
| D131 | An etcd that is put back or emptied undoes no handover. | 0; 1 | In the first check, two runs put etcd back 8 times, and count under D13, D25 and D80. |
| D134 | A promoted site hands shards over and moves them, before and amid the rejoin. | 6; 3 | Split databases once stayed down after it, on starved hosts. That did not recur. |
| D136 | `move --to` and `drain` take a shard or a copy to any node, with its snapshots and points. The nodes end the copying by themselves, and an old copy goes only if it has nothing that the others lack. | 3; 10 | Also of dead hosts, and back onto their old folders |
| D137 | A reload moves no copy. | None | By reading only. |
| D142 | After `rebuild_after`, an absent node's copies and votes go to nodes with room, in either site and before a rejoin. No answered write is lost. | 0; 6 | Owners in turn, both standby copies, second faults and returns |
| D143 | Nothing is rebuilt after a planned stop, or while several nodes that are a quarter of the site are away. | None | By reading only. |
| D144 | A drained node takes no copy until `drain --undo`. | None | By reading only. |
| D145 | The filling of a new copy yields to clients and to the live stream. | None | Two fillings of 150 MB ended right under faults. Nothing was timed. |

## Snapshots, rollbacks, drills and backups

Each was read whole when it was made, and again after faults.

| Id | Promise | Runs | Note |
|---|---|---|---|
| D43 | A drill shows one committed cut, and changes no image. Replication goes on, and the site can be promoted. | 28; 11 | |
| D44 | A drill that ends gives errors, never other data. `drill status` says why. | 2; 0 | |
| D45 | `--at CUT` gives exactly that point, and `--at TIME` about the last one before it. The history survives restarts. | 2; 0 | |
| D46 | `promote --at` takes every database to one moment, or withholds it. | 1; 0 | |
| D47 | `verify` exits 0 only if the source, its local copy and both standby copies are equal. It finds no false difference. | 35; 27 | |
| D48 | `verify --repair` mends the other copies, saves what it replaces, and never writes to the source. | None | |
| D87 | An interrupted `verify` continues, unless `--from-start`. | None | |
| D88 | One drill runs at a time. One that was written to is not replaced, and a reload or restore that ends it needs `--yes`. | None | |
| D89 | A snapshot keeps one cut, read-only and unchanging. A shard can have 500. | 11; 9 | |
| D90 | A snapshot ends only by `delete`, `--keep`, a promotion back past it, or a reload whose plan names it. A full disk ends only an expendable one, or one beside clients. | 6; 8 | |
| D91 | `snapshot list` and `status` say which snapshots are on one copy. | 11; 9 | |
| D92 | Snapshots and points survive a switchover or promotion, in the site that took them. | 1; 1 | |
| D93 | The history reaches back `history_seconds`. A flood costs only that database its points. | None | |
| D94 | `rollback` takes the named databases whole to the point. What they have gained since becomes blank, and the plan says so. Others keep all their writes. | 6; 1 | |
| D95 | A rollback first takes an undo snapshot, kept 7 days. Rolling back to it undoes the rollback. | 6; 1 | |
| D96 | A half-rolled-back database refuses clients, moves and switchovers, and keeps its snapshots. A rerun finishes it. A failover withholds it. | 5; 1 | |
| D97 | Each backup, full or incremental, restores to exactly one snapshot. | 3; 0 | |
| D98 | A backup exits 1 if it fails, lacks a database, or its cut is over an hour old. It deletes no backup. | 3; 0 | |
| D99 | Every 30th backup is full, as is the first after a switchover or 14 days. Folders older than a full one can go. | None | |
| D100 | `snapshot exports --since` marks every changed block, also after `--keep-changes`. | 1; 2 | |
| D128 | A copy that was away, was rebuilt or has lost a snapshot regains it, its lists of changes, and the points. | 11; 7 | |
| D130 | A point never passes for whole if its database has lost a volume since. `rollback` needs `--without-volume`, and `promote --at` withholds it. | None | |
| D135 | A promoted site makes snapshots, points and backups before the rejoin. | 0; 2 | Snapshots, and in the first check one run of backups |
| D138 | `restore-backup` changes nothing unless the chain is whole. A half-restored database refuses clients. | None | |
| D141 | No key can end a locked snapshot before its time. | None | Checked once by hand, through a drain, a new disk, a failover and a switchover. Its refusal of `promote --at` was not seen. |

## Clients

The load spoke NBD itself, at the Unix socket. No kernel device or real engine was used.

| Id | Promise | Runs | Note |
|---|---|---|---|
| D4 | A trimmed or zeroed range reads as zeroes, in both sites. | 62; 37 | |
| D5 | A write that arrived in part is never applied. A dead connection's write never lands on a later one. | 62; 37 | |
| D6 | A bad request gets the listed error and harms nothing. | 1; 0 | |
| D101 | Export names change after a promotion, switchover, handover, rollback or losing restore, and the old name is refused. Restarts and reloads keep them. | 62; 37 | |
| D102 | A `@read-only` reader cannot write, and ends no engine's connection. | None | |
| D103 | Requests of 1 byte to 32 MiB work at any offset, and writes up to three quarters of the journal. A stuck volume or slow reader stops no other client. | None | |
| D104 | `exports` lists each volume's URI, and exits 1 if it leaves one out. | 42; 27 | |
| D105 | `map` makes a device for each served volume, and starts the database's target on the host that has all its volumes. | None | |
| D106 | Devices wait through a restart or crash of the node or mapper. So does qemu with `reconnect-delay`. | None | |
| D107 | A move, switchover or shutdown stops the target first. `move`, `switchover` and `unmap` refuse a device that stays open. | None | |
| D108 | After fencing or a handover, devices fail and vanish. A volume that goes back gets a new device. One that grows does so in place. | None | |
| D109 | `/serves/DATABASE` answers 200 only on the host where all of it takes writes. | 62; 37 | |
| D110 | After a failover, Dovecot has every message accepted before the recovery point. | None | |
| D129 | `BLOCK_STATUS` calls no data a hole. | None | |
| D139 | After an `@exclusive` connection's first request, no other connection changes that volume. | None | |

## Changing the group

Reloads ran under load, also with the link down and just before a handover.

| Id | Promise | Runs | Note |
|---|---|---|---|
| D37 | `detach` gives up the whole image so that the rest goes on, and parts no database. The shard joins again by itself. | 48; 28 | |
| D38 | Withheld volumes refuse clients until `attach`. `VOLUME@stale` is read-only. | 48; 28 | |
| D39 | Databases keep running through a reload. If one node refuses, nothing changes. An absent node gets it on return. | 10; 2 | |
| D40 | An added volume is served at once, and protected once the standby has all of it. A grown part reads as zeroes. | 4; 1 | |
| D41 | Removing a volume or copy needs `--yes`. Its files stay, with every answered write unless `--without-last-writes`. Shrinking is refused. | 1; 0 | |
| D42 | A first copy, or a seed of any age, ends as an exact copy, and is not promotable before. | 6; 1 | |
| D53 | Stored data opens in every later release. An older version refuses an upgraded disk. | None | |
| D111 | Only `reload` changes the group's config. | None | |
| D112 | Ambiguous values, unknown keys and oversized files are refused. | None | |
| D113 | A volume that is added under a removed one's name is blank. | None | |
| D114 | In an upgrade, mapped engines see a pause and no error. `status` names nodes of another version. | None | |
| D115 | Installing, upgrading or removing the package starts and stops nothing. | None | |
| D116 | The README's commands and the manual's procedures work as written on Debian 12. | None | |
| D117 | `doctor` checks config, certificates, etcd, network, clocks and disks, and is safe at any time. | None | |

## Reports

Both sites were asked twice a second, and each answer was held against the record.

| Id | Promise | Runs | Note |
|---|---|---|---|
| D17 | `promotable: true` means that `promote` would work, and yield that cut or a later one. | 48; 28 | |
| D18 | `unprotected_volumes` and `unconfirmed_volumes` name all that a promotion would or might withhold. | 48; 27 | |
| D19 | `serving` means that all shards take writes. `fenced` means that no node that answers does. | 56; 33 | |
| D20 | `survives_one_loss` means that the copy would go on after the loss of any one machine. `databases_down_after_a_loss` names those that no other host would take over. | 4; 2 | As D79. |
| D21 | `status` names each bad disk and stall. Over 5 s of lag, the first problem is its cause. | 56; 33 | |
| D118 | Every command but `node`, `map` and `unmap` takes `--json`, and prints one document on one line. Unknown is null. | 30; 12 | |
| D119 | Exit codes: 0 `done`, 1 `failed` or `needs-yes`, 2 `differs`, 3 `bad-usage`. | 15; 9 | |
| D120 | `--check` exits 0 only if all is well, 1 for a warning, 2 if critical and 3 if unknown. | None | |
| D121 | No command asks questions. Commands wait up to 10 s for a slow node, and `status` 3 s. | None | |
| D122 | Each problem has a code that names a section of the runbook. | 62; 37 | |
| D123 | States mean what the table says. `streaming` is a lag under 1 s. | 62; 37 | |
| D124 | `/metrics` has each listed metric, agrees with `status`, and leaves unknown values out. | None | |
| D125 | Each listed alert fires for its condition. | None | |

## Security

Some runs gave every command a named key, made backups with a backup key, and read drills and snapshots over TLS.

| Id | Promise | Runs | Note |
|---|---|---|---|
| D49 | All but HTTP, the Unix socket and `nbd_address` uses mutual TLS. | 1; 0 | |
| D50 | Only an operator's key gives orders, and signs a promotion, a rejoin, a config, a roster or a `limit`. | 1; 0 | |
| D51 | Data folders, NBD sockets and keys are for their owner only. NBD over TCP and HTTP are off unless set. | 1; 0 | |
| D52 | Renewed certificates take effect with no restart, in any order. | 1; 0 | |
| D126 | `status` warns 30 days before a certificate expires, and of one that cannot be loaded. | None | |
| D127 | Replacing the authority keeps the data, and old keys are then refused. | None | |
| D132 | A named key can do all that its role allows, and no more. Its commands reach etcd through any node. | 1; 0 | |
| D133 | A revoked key is refused in both sites within seconds, and for good. A node whose key is revoked ends as in a crash. | 2; 1 | Also a node that reached only etcd (N202) |
| D140 | `tidemark log` lists each order with its key and outcome, in either site. | None | Checked once by hand. |

## Exceptions

Ids with K or N are rows of [the open bugs](../bugs/open.md), which has further rare cases.

- **X2** to D31: a host with no other machine to tell of its writes can lose them to a disk snapshot (K10).
- **X3** to B1: `restore --yes` and `rollback` keep other databases' writes that depended on lost ones (K17).
- **X4** to D61: adopted data is unprotected until it has checksums.
- **X5** to B1, B6: two clock faults within 1.5 s, or clocks over 250 ppm apart (K18).
- **X6** to D5, D9: under a plain name, a connection is closed if it overwrites what another has written, and a proxy can deliver a late write (K26, K33).
- **X7** to D3, D61: disks must honour syncs. Damage to both copies of the last write loses it, and damage to both copies of a page of checksums loses what lies below it in that copy (N189).
- **X8** to D25, D80, D131: the source's etcd and a host's disk are not both put back to before a handover. After one by `confirm`, nor is etcd alone (N193).
- **X9** to B15: a promotion withholds databases that are detached, left behind, new or half restored.
- **X10** to B4: a host that fails with no mirrors holds the whole image back. It has none just after its volumes change (K52).
- **X11** to B4: either site's etcd without a majority stops the recovery point (K51). So may a full standby, or unlike versions.
- **X12** to B6: the lag does not cover unprotected volumes.
- **X13** to B5: out of spool and save space, the image stands still until all has crossed.
- **X14** to B6: `unconfirmed_lag_seconds` assumes that the standby has its disks.
- **X15** to B7: writes wait on a full or hung disk, at a start, if etcd is down and both mirrors fail (K36), and on an unmirrored host that reaches no other machine.
- **X16** to B8: the 1 ms is missed on very busy hosts and on a slow local network (K57).
- **X17** to B13: after 7 to 15 s with no cut, one may hold for 20 ms, or 4 s on a very slow network. Large writes and trims hold too (K58).
- **X18** to B9: there is no image before the first copy, or while both standby copies of a shard are away.
- **X19** to D17: `promotable` may be null.
- **X20** to B10: after `--without-etcd`, a restarted node waits for etcd.
- **X21** to B11: `confirm` and each `--without-...` option rest on the operator's word.
- **X22** to B11, D25: a source that is cut off takes writes until it hears. So does a replaced host that answers on its own.
- **X23** to D50: a stolen node key can stall or falsify commits, cause a handover, or with `rebuild_after` move some copies (K31, K32).
- **X24** to B7: with the link down, a site that has restarted as a whole waits for `confirm` (K37, N122).
- **X25** to B6: a freeze of all the machines that compare their clocks can understate the lag.
- **X28** to B4: one host with a very slow network, or that ships slower than it writes, can hold back every database (K46 to K48).
- **X29** to B4: a volume that has outgrown the standby stops its shard's copy (K50).
- **X30** to B15: with a host left behind, a large trim can hold up a failover (K49).
- **X31** to D103: data crafted with `marks.secret` is refused (K30).
- **X32** to D9: a hung disk can block a node's databases in a reload (K35), or be chosen by `promote` (K41).
- **X33** to D11: dozens of nodes on a few cores take minutes to start (K42).
- **X35** to D79: no handover for a host that crashed unmirrored, nor in a site of two while the link is down or behind (K63).
- **X36** to D90, D128: where clients write, a full disk ends the oldest snapshot (N149). A source without local copies regains none (K22).
- **X37** to D43, D47: a drill ends on a restart, a promotion or a change of volumes. `verify` cannot run in a backlog.
- **X40** to B15: a node with an expired certificate counts as silent.
- **X41** to D64: a trial's folder from before the upgrade, or promoted under the same authority, can pass if neither etcd nor a node knows better (K16).
- **X42** to D56: with a local round trip over 1.7 ms and the default hold limit, the lag reaches 15 s.
- **X44** to D39, D79: a handover beside a reload that ends local copies can leave the standby refusing the heir (N140).
- **X45** to D94: a promoted site with one copy cannot roll back until the rejoin (N83).
- **X46** to D79: a handover waits for `confirm` if the owner and the third voter are both away. In a promoted site of two, that is after each loss.
- **X47** to D133: a revoked node's key still writes its site's etcd, and so does the key from `init` until etcd is told.
- **X48** to D72: a standby that has lost its etcd and returned to an old disk can confirm a deposed source (N153).
- **X49** to D79: if a host dies within seconds of a restart of most of etcd, its handover waits for `confirm --trust-etcd`.
- **X50** to D142: nothing is rebuilt for a shard with no copy left in that site, or whose owner was not handed over, or for a node that answers from a failed disk.
