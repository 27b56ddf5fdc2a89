# The journal

What was tried, what it gave, and why one way was chosen. [The open bugs](bugs/open.md) have a list of their own.
`tools/index-journal > journal/README.md` writes this page.

## Decisions

- [Applying scattered pages to a slow disk](decisions/applying.md)
- [The audit](decisions/audit.md)
- [The chain of cycles by reference](decisions/backlog-chain.md)
- [Bounded time or a barrier](decisions/barrier-cut.md)
- [The busiest host on a slow network](decisions/busiest-host.md)
- [Changed blocks, and backups made of them](decisions/changed-blocks.md)
- [Chaos on real processes](decisions/chaos.md)
- [The checker and its load](decisions/checker.md)
- [Buffers in the tree of checksums](decisions/checksum-buffers.md)
- [Checksums wait in a log](decisions/checksum-log.md)
- [Checksums at rest](decisions/checksums.md)
- [CI: how labs and compilers share a machine](decisions/ci.md)
- [Commands in the simulator's random runs](decisions/commands-in-simulation.md)
- [Comparing two copies by their checksum trees](decisions/comparer.md)
- [Compression](decisions/compression.md)
- [Which config a cut belongs to](decisions/config-of-a-cut.md)
- [Serving on cores of its own](decisions/cores-apart.md)
- [Many nodes on one machine](decisions/crowd.md)
- [Which exchanges bound the leader's clock](decisions/cut.md)
- [Cuts in the tails](decisions/cuts-in-tails.md)
- [Durable answers, and the journal that makes them cheap](decisions/durable-answers.md)
- [Failing over between etcd members](decisions/etcd-client.md)
- [A key is evidence only if most of etcd has run without a break since it was written](decisions/etcd-continuity.md)
- [etcd's own revocation list shuts out a replaced key](decisions/etcds-revocation-list.md)
- [Wake-ups on the way of a write](decisions/event-loop.md)
- [The pace at which a new copy is filled](decisions/fill-pace.md)
- [Folding, and cycles by reference](decisions/folding.md)
- [Shutting earlier releases out](decisions/formats.md)
- [Cuts that no sick host holds up](decisions/grid.md)
- [The group holds its config](decisions/group-config.md)
- [Handing a shard over](decisions/handover.md)
- [Healing: the copies of a node that stays away are rebuilt with no command](decisions/healing.md)
- [Asking the second mirror, and going alone](decisions/hedging.md)
- [An heir ships what the standby lacks](decisions/heir-ships.md)
- [Drills, verify and history](decisions/history.md)
- [A surge waits at the sources, oldest first](decisions/horizon.md)
- [JSON and exit codes](decisions/json.md)
- [Keys have names and roles, and nodes spread revocations and the log among themselves](decisions/keys-and-roles.md)
- [The lab's network](decisions/lab-link.md)
- [Shortening the lag on sixty machines](decisions/lag-at-full-size.md)
- [The layout of the tree](decisions/layout.md)
- [The lease: an old owner answers nothing](decisions/lease.md)
- [Linking, the allocator, and profile-guided builds](decisions/linking.md)
- [Local copies](decisions/local-copies.md)
- [A lock is kept by each copy and told to the source, and a write limit paces the socket](decisions/locks-and-limits.md)
- [The manual](decisions/manual.md)
- [Block devices and targets](decisions/map.md)
- [Changing the members and the volumes](decisions/members.md)
- [Mending from other copies](decisions/mending.md)
- [The mirror lane](decisions/mirror-lane.md)
- [Mirrors that fit the 1 ms, and outlast an outage](decisions/mirrors.md)
- [Moving a shard: names, engines and the proxy](decisions/move.md)
- [Moving and reading whole volumes](decisions/moving.md)
- [The NBD server](decisions/nbd-server.md)
- [What the serving loop hands to other threads](decisions/off-the-loop.md)
- [Telling an old source disk from a current one](decisions/old-disks.md)
- [One flush for each sync](decisions/one-flush.md)
- [One rule for giving up a copy's past](decisions/one-rule-for-the-past.md)
- [One unpacking, sync and ack for each cut](decisions/one-sync-a-cut.md)
- [Writing volumes back at a steady pace](decisions/paced-writeback.md)
- [Pacing: a busy link, a short queue, the oldest cycle first](decisions/pacing.md)
- [A leader that stalls names its successor](decisions/passing-the-lead-on.md)
- [The period of cuts](decisions/period-of-cuts.md)
- [Applying as a pipeline](decisions/pipeline.md)
- [Placement, and racks](decisions/placement.md)
- [Cuts that are placed afterwards](decisions/placing-cuts.md)
- [Problem codes](decisions/problem-codes.md)
- [What "promotable" must know](decisions/promotable.md)
- [A promoted site hands shards over](decisions/promoted-site-hands-over.md)
- [Deciding a promotion once](decisions/promotion.md)
- [Reads on several cores](decisions/reads.md)
- [Testing with other people's software](decisions/real-software.md)
- [Receipts: a host with no mirrors does not answer alone](decisions/receipts.md)
- [References: sending a page's bytes once](decisions/references.md)
- [How a copy regains points](decisions/regaining-points.md)
- [How a copy regains a snapshot](decisions/regaining-snapshots.md)
- [Restoring a lost source disk](decisions/restore.md)
- [Rolling one database back](decisions/rollback.md)
- [Rosters: a copy moves only by order, and never before its successor exists](decisions/rosters.md)
- [Second copies after a promotion](decisions/second-copies-after-promotion.md)
- [The second copy at the target](decisions/second-copy.md)
- [A write's way through its own host](decisions/serving.md)
- [Set-up and packaging](decisions/setup.md)
- [A shard's life, and the judge of its disk](decisions/shard-states.md)
- [Shipping, the backlog's place, and commit](decisions/shipping.md)
- [Noticing a silent host](decisions/silence.md)
- [Leaving a standby copy that has gone silent](decisions/silent-standby.md)
- [The simulator does what operators do](decisions/simulated-operators.md)
- [Checking every cut in a simulated group](decisions/simulator.md)
- [What gives way on a full disk](decisions/snapshots-on-a-full-disk.md)
- [Snapshots, and one undo log](decisions/snapshots.md)
- [Each page of checksums exists twice](decisions/spare-checksums.md)
- [The spool: a sequential log in front of cycles by reference](decisions/spool.md)
- [Staging in layers: taking a backlog faster than the volumes can](decisions/staging.md)
- [Steps of the applier end in time](decisions/steps-end-in-time.md)
- [The store: journal, superblock and staging](decisions/store.md)
- [Keeping cuts going without a source node](decisions/takeover.md)
- [Transport: filling a long link from the loop that also serves NBD](decisions/transport.md)
- [Two images](decisions/two-images.md)
- [Sharing the link by what each shard can use](decisions/unused-shares.md)
- [Three nodes vote on who owns a shard](decisions/votes.md)
- [Should a silent host's mirrors vouch for its cuts?](decisions/vouching-mirrors.md)
- [Who gives the site-wide answer](decisions/watch.md)
- [A way back that destroys nothing](decisions/way-back.md)
- [What a restarted site may believe](decisions/what-a-restarted-site-may-believe.md)
- [When a checkpoint hurries](decisions/when-to-hurry.md)
- [Who may write when a name has two users](decisions/who-may-write.md)
- [Background work and a full machine](decisions/yielding.md)

## Measurements

- [A cut's stages, and what they cost](measurements/a-cuts-stages.md)
- [Measuring bursts and outages](measurements/backlog-runs.md)
- [Baseline](measurements/baseline.md)
- [What the fixes of format 4 cost](measurements/costs-of-format-4.md)
- [The figures of 0.1.0](measurements/figures-of-0.1.0.md)
- [Figures of earlier builds](measurements/figures-of-earlier-builds.md)
- [Where the time goes at full size, in 0.3.0 and after](measurements/full-size-after-0.3.0.md)
- [On sixty source machines](measurements/full-size.md)
- [Where the lag went](measurements/lag.md)
- [The lane, the new cut, the log of checksums and the vote, together](measurements/lane-cut-and-vote-together.md)
- [One machine, in 0.3.0 and after](measurements/one-machine-after-0.3.0.md)
- [Runs on one machine](measurements/one-machine-runs.md)
- [Power cuts on separate machines](measurements/power-cuts.md)
- [The processor time of a write](measurements/processor-time.md)
- [The return trip and the daily work, at 800 volumes](measurements/return-trip.md)
- [Rounds and hedging together](measurements/rounds-and-hedging-together.md)
- [Six hundred hosts](measurements/scale.md)
- [400 seeds from 98000001](measurements/seeds-from-98000001.md)
- [2,350 seeds from 99000001](measurements/seeds-from-99000001.md)
- [The customer's sixty hosts, on separate machines](measurements/sixty-machines.md)
- [The system tests under slow syncs](measurements/slow-syncs.md)
- [Where the time goes, on sixty hosts](measurements/where-the-time-goes.md)
- [The cost of a write](measurements/write-path.md)

## Reviews

- [Attacks on the restore of backups, grafts among trims, and compared clocks](reviews/attacks-on-backups-trims-and-clocks.md)
- [Attacks on the comparer, the mover and local copies](reviews/attacks-on-comparing-and-moving.md)
- [Attacks on the doubt of etcd's keys](reviews/attacks-on-etcd-continuity.md)
- [Attacks on export names and whole requests](reviews/attacks-on-export-names.md)
- [Attacks on full disks and upgrades](reviews/attacks-on-full-disks-and-upgrades.md)
- [Attacks on receipts, and on the word of an emptied standby](reviews/attacks-on-receipts.md)
- [Attacks on the fixes to recovery](reviews/attacks-on-recovery.md)
- [Attacks on snapshots, bitmaps and rollbacks](reviews/attacks-on-snapshots.md)
- [Attacks on widening, read-only names, the scrub and the history](reviews/attacks-on-store-and-history.md)
- [Attacks on the data path's threads](reviews/attacks-on-the-data-path.md)
- [Attacks on the handover](reviews/attacks-on-the-handover.md)
- [Attacks on the journal with one flush](reviews/attacks-on-the-journal.md)
- [Attacks on the mapper, the switchover and racks](reviews/attacks-on-the-mapper-and-racks.md)
- [Attacks on trusted copies, regained points and spare checksums](reviews/attacks-on-trusted-copies.md)
- [Attacks on mechanisms that only their authors had run](reviews/attacks-on-unread-mechanisms.md)
- [An audit of every report](reviews/audit-of-reports.md)
- [The 109 cases](reviews/cases.md)
- [Review of changed tests](reviews/changed-tests.md)
- [Tests that changed with the lane, the new cut and the vote](reviews/changed-with-the-vote.md)
- [Design review](reviews/design-review.md)
- [Known hard cases](reviews/hard-cases.md)
- [Built, and left out of 0.2.0](reviews/left-out-of-0.2.0.md)
- [The promise check of 0.3.0, 10 January 2027](reviews/promise-check-of-0.3.0.md)
- [The second promise check of 0.3.0, with healing, 10 January 2027](reviews/promise-check-with-healing.md)
- [The promise check, 6 January 2027](reviews/promise-checks.md)
- [What Tidemark 0.3.0 promises, and what was checked](reviews/promises.md)
- [Testers after 0.3.0, and of its first fixes](reviews/testers-after-0.3.0.md)
- [What testers tried of the changes for speed](reviews/testers-of-the-speed-changes.md)

## Bugs

- [A busy host's heir called its own good disk old](bugs/a-busy-hosts-heir-called-its-disk-old.md)
- [A handover waited for the leader's next look](bugs/a-handover-waited-for-the-next-look.md)
- [The test of a full superblock raced the group's first config (N332)](bugs/a-late-store-of-0.2.0-is-larger.md)
- [A long backlog delayed a handover](bugs/a-long-backlog-delayed-a-handover.md)
- [N205: the move of a copy delayed a handover, or prevented it](bugs/a-move-delays-a-handover.md)
- [A standby that had forgotten its promotion confirmed the deposed source (N153, N179)](bugs/a-standby-that-forgot-confirmed-the-source.md)
- [A node that had just started refused every named key (N250)](bugs/a-starting-node-refused-named-keys.md)
- [A test missed the overwriting that it waited for](bugs/a-test-missed-the-overwriting.md)
- [A shard that a reload added waited for all three of its voters](bugs/added-shard-awaits-all-voters.md)
- [An added volume barred a rollback to before it (N106)](bugs/added-volume-bars-a-rollback.md)
- [L17: an adopted disk with 4 KiB sectors was mapped with 512](bugs/adopted-sector-size.md)
- [An adopted volume was served as zeroes after a move or a rebuild (N276)](bugs/adopted-volume-is-blank-after-a-move.md)
- [An adopted volume that was added to a moved shard was served as zeroes](bugs/adopted-volume-of-a-moved-shard.md)
- [`RequestsFail` missed the errors of a volume's first client](bugs/alert-misses-a-first-client.md)
- [A node with an empty disk or no config believed an unsigned epoch (K32)](bugs/an-empty-disk-believed-an-unsigned-epoch.md)
- [After a restore of etcd, an old owner and the third voter outvoted the heir (N193, U6)](bugs/an-old-owner-outvoted-its-heir.md)
- [One unreadable key in etcd barred every shard's takeover](bugs/an-unreadable-key-barred-every-takeover.md)
- [An attached volume took writes before the attach was stored](bugs/attach-before-it-was-stored.md)
- [An attach overtook the backlog, and half a restore could be attached](bugs/attach-outruns-the-repair.md)
- [A shard that waits for a dead standby node blocks `rejoin` for every database](bugs/awaited-dead-node-blocks-rejoin.md)
- [A shard whose backlog began on a thin link was left behind](bugs/backlog-began-with-a-long-silence.md)
- [A backup hung on a silent host, and a long chain could not be opened](bugs/backup-hangs-or-outgrows-its-chain.md)
- [A backup exited 0 after its disk had failed a write (N2)](bugs/backup-hides-a-failed-write.md)
- [A backup of one database was called full (N278)](bugs/backup-of-some-databases-is-called-full.md)
- [N147: the manual's restore of a backup exited 0 with a mix](bugs/backup-restores-a-mix.md)
- [The backup's timer failed after a switchover, and skipped a night each spring](bugs/backups-timer.md)
- [A faulty standby could abort a source node](bugs/bad-ack-aborted-the-source.md)
- [A node that returned with nothing overwrote the old source's copy (U10)](bugs/blank-shard-replaces-the-old-source.md)
- [A new standby copy that restarted had a wrong whole image (N284)](bugs/borrowed-cut-after-a-restart.md)
- [With both promoted copies lost, a restore blanked what the deposed site still had](bugs/both-promoted-copies-lost.md)
- [Three seconds of a full disk ended the oldest snapshot](bugs/briefly-full-disk-ends-a-snapshot.md)
- [A disk that was only busy passed for one that hangs](bugs/busy-volumes-passed-for-a-hung-disk.md)
- [A carry-back overwrote the promoted site's older image in place](bugs/c01-carry-back-in-place.md)
- [A deposed site was asked for what it never had (C5, C6, C7)](bugs/c05-group-changed-while-deposed.md)
- [A source node died of a use after free when it dropped a mirror (N281, probably N206)](bugs/callback-outlives-a-lane.md)
- [Under a cap, two writes stop the recovery point (N75)](bugs/cap-starves-a-quiet-shard.md)
- [An old disk that had served again was carried back (U12)](bugs/carry-back-from-a-forked-disk.md)
- [`rejoin` did not find a shard that serves outside the cuts (K71)](bugs/carry-back-misses-an-outsider.md)
- [`attach` called a carry-back of 0.2.0 "half rolled back" (N107)](bugs/carry-back-of-0.2.0-called-a-rollback.md)
- [A rejoin overwrote a rollback once the disk had been restored (N336)](bugs/carry-back-over-a-rollback.md)
- [A checkpoint gave up a page of checksums that could still be had](bugs/checkpoint-gives-up-a-checksum-page.md)
- [`status` lost the nodes of 0.1.0 in a half-upgraded group](bugs/command-introduced-itself-twice.md)
- [Commands stop databases, and then wait for etcd (N78)](bugs/commands-stop-mail-without-etcd.md)
- [Four commands that misjudged what they saw](bugs/commands-that-misjudged.md)
- [A comparison on a full source left writes out of the standby's image](bugs/comparison-on-a-full-source.md)
- [A standby copy lacked writes, passed for current, and was promoted](bugs/comparison-overtakes-batches.md)
- [A neighbour that was being struck out delayed a write](bugs/complaining-neighbour-delays-a-write.md)
- [An heir that `confirm` let serve called its own disk lost (N126)](bugs/confirmed-heir-is-called-lost.md)
- [An added volume's copy left out the range of a refused write](bugs/copier-and-a-refused-write.md)
- [A standby's copy of a detached shard could be neither moved nor rebuilt (N337)](bugs/copy-of-a-detached-shard-never-moved.md)
- [The standby committed cuts before it had heard of a new shard](bugs/cuts-outrun-a-new-shard.md)
- [Damage to the last sync dropped an answered write in silence](bugs/damage-passes-for-a-torn-sync.md)
- [N150: after a power cut, one damaged entry made a snapshot show later bytes](bugs/damaged-entry-passes-for-torn.md)
- [A dead client's request overwrote a write that came under another name](bugs/dead-client-by-another-name.md)
- [A reload took a host that had just died for running (N132)](bugs/dead-host-passes-for-running.md)
- [A dead host's shard was never handed over (N38)](bugs/dead-hosts-bar-outlasts-its-reason.md)
- [A bad block in each standby copy barred a rollback (N135)](bugs/decay-in-both-copies-bars-a-rollback.md)
- [A deleted snapshot answered to its reused name](bugs/deleted-snapshot-answers-to-its-name.md)
- [The standby forgot that it had committed a detached shard (K14, K15)](bugs/detached-shards-cut-forgotten.md)
- [Points and snapshots that `promote --at` had discarded came back](bugs/discarded-points-come-back.md)
- [A dispute that 0.2.0 found clears while the copies differ (N94)](bugs/dispute-from-before-the-upgrade.md)
- [A drill mixed two moments when a left-behind host returned (N270)](bugs/drill-of-a-cut-that-is-no-longer-kept.md)
- [U1 and U5: `unmap` hung on a frozen node, and signals cost a device its connection](bugs/driver-waits-for-room.md)
- [E1: a node's key could begin an epoch](bugs/e01-a-nodes-key-began-an-epoch.md)
- [E2: a seeded standby shows mail to every local user](bugs/e02-seeded-copy-readable.md)
- [E3: idle callers take memory, and a shortage of descriptors stops a copy](bugs/e03-idle-callers.md)
- [E4: a drill of the past showed a grown device's earlier content](bugs/e04-drill-of-a-grown-volume.md)
- [E5: a caller that reads no answers grows a node without bound](bugs/e05-unread-answers.md)
- [0.2.0 opened an upgraded disk, and served half a rollback (N154)](bugs/earlier-release-opens-an-upgraded-disk.md)
- [N156: what the oracle excused beside a rollback](bugs/excuses-beside-a-rollback.md)
- [Expired certificates gave two false reports (N128)](bugs/expired-certificates-misreported.md)
- [`exports` listed a name that a restore had ended (K64)](bugs/exports-listed-an-ended-name.md)
- [`exports` was late to name an heir (N251)](bugs/exports-was-late-to-name-an-heir.md)
- [A far host missed most patient cuts, as its probes left in bunches](bugs/far-hosts-probes-leave-in-bunches.md)
- [A first copy waited 5 s at each bad block (K55)](bugs/first-copy-waits-at-each-bad-block.md)
- [A restore took a copy's first image for none (N143)](bugs/first-image-taken-for-none.md)
- [The deployment page's third step hung on the first host](bugs/first-start-hangs-systemctl.md)
- [K53: a flap of the link cost a resync its progress](bugs/flap-changes-the-copy.md)
- [N67: a host whose network flapped held the whole image for 43 s](bugs/flapping-host.md)
- [With a snapshot in place, one database's flood took every database's points](bugs/flood-behind-a-snapshot-takes-all-points.md)
- [A connection spun when its socket ran dry inside a large message](bugs/flooded-reader-spins.md)
- [A flush confirmed writes that a restore had taken back](bugs/flush-after-a-restore.md)
- [A trial's folder fenced a group whose etcd had only just started](bugs/folder-is-listed-late.md)
- [An idle shard was handed over after etcd forgot that it had gone alone](bugs/forgotten-going-alone.md)
- [A forgotten handover took answered writes away if the heir had changed](bugs/forgotten-handover-and-a-changed-heir.md)
- [The lag was too small after freezes that no reading spanned (U7)](bugs/freezes-that-went-unseen.md)
- [A leader that had been frozen handed a shard over on a broken seal](bugs/frozen-leader-hands-over.md)
- [An owner that was frozen with its clocks answered stale reads](bugs/frozen-owner-answers-stale-reads.md)
- [N275 and N149: beside clients, a full disk ended snapshots, and a locked one first](bugs/full-disk-ends-a-snapshot-beside-clients.md)
- [N149: a full disk ended named snapshots](bugs/full-disk-ends-a-snapshot.md)
- [On a full disk, a source copied its journal into memory (N49)](bugs/full-disk-puts-the-journal-in-memory.md)
- [A mirror with a full disk still counted (N55)](bugs/full-mirror-blocks-the-handover.md)
- [G1: one dead node at a promoted site kept the rejoin from ever ending](bugs/g01-dead-promoted-node-stalls-the-rejoin.md)
- [G2: a standby copy that missed seconds was compared in full, and commits stopped meanwhile](bugs/g02-stale-copy.md)
- [G3: a host that stopped receiving gave up its mirrors](bugs/g03-deaf-host.md)
- [G4: an upgrade stopped replication, and status blamed the network](bugs/g04-upgrade-blamed-on-the-network.md)
- [G5: a host in a crash loop held the whole image back](bugs/g05-crash-loop.md)
- [G6: a damaged staging index stalled a copy, unnamed](bugs/g06-damaged-staging-index.md)
- [G6: a saved tail was called lost after a shortage of descriptors](bugs/g06-tail-called-lost-after-a-shortage.md)
- [G7: a node listened only on the first address of its name](bugs/g07-own-name-is-loopback.md)
- [G8: sixty hosts on few cores redialled each other without end](bugs/g08-redial-storm.md)
- [G9: a starved leader keeps the lead, and a lost one costs twice its takeover (open)](bugs/g09-starved-leader.md)
- [G10: `restore` could not pin a cut while commits went on](bugs/g10-restore-under-moving-cuts.md)
- [U1: a crash during a growth hung every device of the host](bugs/growth-hangs-the-mapper.md)
- [Growing a device destroyed its short last block in every copy](bugs/growth-spoils-a-short-last-block.md)
- [With the mapper and udev, a growth ends an engine's TCP connection (N85)](bugs/growth-under-udev-ends-an-engine.md)
- [H2: with etcd down, a burst of large writes hung every host](bugs/h02-burst-without-etcd.md)
- [H4: one stuck shard, or three slow readers, hung a node's sound volumes](bugs/h04-stuck-clients-fill-the-budget.md)
- [H5: a promotion waited for a history that it was about to delete](bugs/h05-deleted-history.md)
- [H6: a healthy node was taken over for an everyday stall](bugs/h06-everyday-stall.md)
- [H7: the group accepts a volume that ext4 cannot hold](bugs/h07-volume-too-large.md)
- [H8: a path that dropped large packets showed no problem](bugs/h08-link-that-delivers-nothing.md)
- [H9: `serving` was true while a detached host was down](bugs/h09-serving-with-a-dead-host.md)
- [H10: a starting shard was listed as stood in for](bugs/h10-starting-shard-stood-in.md)
- [H11: commands gave up on live nodes](bugs/h11-commands-give-up-on-live-nodes.md)
- [H12: one write of 32 MiB held other replies](bugs/h12-large-write.md)
- [H14: thousands of clients held the cuts, and a source with no inodes hung](bugs/h14-many-clients-and-no-inodes.md)
- [H15: a request to an emptied volume stalled](bugs/h15-request-stalls-in-a-rejoin.md)
- [H15: a second copy refused an occupied file in silence](bugs/h15-silent-refusal.md)
- [H16: with etcd down, a stall used up a neighbour for good](bugs/h16-stall-uses-up-a-neighbour.md)
- [N200: after half a rollback, `rejoin` called a sound disk old](bugs/half-a-rollback-passes-for-an-old-disk.md)
- [Half a rollback could be served, and its snapshots lost](bugs/half-a-rollback.md)
- [`status` promised handovers that a lost host did not get (N21, N98)](bugs/handover-promised-before-mirrors.md)
- [After a handover at a promoted site, split databases stayed down](bugs/heir-asks-anew-at-each-commit.md)
- [N157: an heir that was still applying trims never served](bugs/heir-hangs-after-many-trims.md)
- [An heir that had missed its owner's last start overwrote the standby (U15)](bugs/heir-misses-its-owners-last-run.md)
- [N225: a promoted site showed a lag though the other site had nothing](bugs/heir-shows-its-own-cut.md)
- [A superseded owner's disk passed as the last one (N334)](bugs/heir-that-nobody-heard-of.md)
- [An heir served nothing until its volumes had taken its whole journal](bugs/heir-waited-for-its-volumes.md)
- [A full history passed `history.size` between two checks](bugs/history-passes-its-size.md)
- [Seven holes beside the vote](bugs/holes-beside-the-vote.md)
- [`qemu-img convert` of an export left out flushed writes](bugs/holes-inside-a-sector.md)
- [A block that was being written in part escaped the comparison of copies](bugs/hot-block-escapes-the-comparison.md)
- [One hung standby disk hung `promote --at` and `rollback`](bugs/hung-standby-disk-hangs-going-back.md)
- [A stall of every standby disk moved a stream to the other copy](bugs/idle-partner-passes-for-prompt.md)
- [An idle shard never forgot what a rejoin had sent](bugs/idle-shard-kept-what-a-rejoin-sent.md)
- [An incremental backup reads empty space](bugs/incremental-backup-reads-holes.md)
- [`init` gave a site of one or two hosts a single etcd member (U1, K10, U8)](bugs/init-gave-a-small-site-one-etcd-member.md)
- [The test of an interrupted restore came within 2 MB of its bound](bugs/interrupted-restore-near-its-bound.md)
- [`systemctl isolate` stops the engines for good (N87)](bugs/isolate-stops-the-engines.md)
- [Two mixed images that the journal had left open (U11)](bugs/joined-databases.md)
- [A journal that shared its blocks failed writes on a full disk (N36)](bugs/journal-shares-its-blocks.md)
- [K1: a flipped bit is served, and copied over the good copies](bugs/k01-rot-is-served.md)
- [K2: an old, blank or deleted volume file passes as current](bugs/k02-old-volume-file.md)
- [K3: a rejoin overwrites the only copy](bugs/k03-rejoin-erases-only-copy.md)
- [K4: no site has an image during a rejoin](bugs/k04-rejoin-has-no-image.md)
- [K5: after a failover, one lost disk takes all that was written since](bugs/k05-promoted-site-has-one-copy.md)
- [K6: a restart takes a config that `reload` refused](bugs/k06-restart-skips-config-checks.md)
- [K7: a power cut breaks write order](bugs/k07-power-cut-breaks-order.md)
- [K8: damage in the last sync drops a FUA write](bugs/k08-last-sync-damage.md)
- [K9: the old source answers after a promotion](bugs/k09-old-source-answers.md)
- [K10: a site that went back to a snapshot answers at once](bugs/k10-old-site-serves.md)
- [K11: a stale seal breaks order and understates the lag](bugs/k11-stale-seal.md)
- [K12: a delayed write over TCP replaces a newer one](bugs/k12-tcp-write-lands-late.md)
- [K13: a client rides through a rollback](bugs/k13-client-rides-through-a-rollback.md)
- [K14: a new volume shows a removed one's mail](bugs/k14-new-volume-shows-removed-mail.md)
- [K15: a slewed clock understates the lag](bugs/k15-slewed-clock.md)
- [K16: "promotable", and then it cannot serve](bugs/k16-promotable-but-cannot-serve.md)
- [K17: a whole but older image is refused](bugs/k17-older-image-is-refused.md)
- [K18: `switchover` and `drill start` pull disks from their users unasked](bugs/k18-disks-pulled-unasked.md)
- [K19: a use after free in `Keeper::fence`](bugs/k19-use-after-free-in-fence.md)
- [K20: a restore is blocked after an owner dies between revoking and ceding](bugs/k20-restore-blocked-by-a-revocation.md)
- [K30: a node with no secret brought the public key of marks](bugs/k30-no-secret-brought-the-public-key.md)
- [K31: any node's key can write its site's etcd](bugs/k31-any-nodes-key-writes-etcd.md)
- [A restart just after a host was left behind could drop the whole image](bugs/kept-cut-lost-beside-staging.md)
- [A copy that had missed a commit promoted an older image as that kept cut](bugs/kept-cut-past-the-image.md)
- [L1: a restore took a silent second copy for none](bugs/l01-silent-second-copy.md)
- [L2: a restore compared positions of different epochs](bugs/l02-positions-of-another-epoch.md)
- [L3: blank volumes were served as new, though the standby recorded a cut of them](bugs/l03-blank-shard-passes-for-new.md)
- [L4: a frozen host with two shards counted as two clocks](bugs/l04-two-shards-one-clock.md)
- [L5: a wall clock that was wrong for a second deleted the history](bugs/l05-wrong-wall-clock.md)
- [L6: above 400 shards, adding one hid every earlier point](bugs/l06-large-group-hides-points.md)
- [L8: a promotion overtook a reload, and a write to the new volume vanished](bugs/l08-promotion-overtakes-a-reload.md)
- [L10: commands exited 0 without doing what was asked](bugs/l10-exit-0-without-doing-it.md)
- [L11: the history was evicted, or gained no points, and status said nothing](bugs/l11-history-ends-unannounced.md)
- [L12: the scrub never reached later volumes](bugs/l12-scrub-starves-volumes.md)
- [L13: a restarted source said that a failover would lose all of a protected volume](bugs/l13-restarted-source-calls-a-volume-lost.md)
- [L14 (W39, W3c): unaligned writes cut marks](bugs/l14-unaligned-writes.md)
- [L18: `long_holds` stayed 0 while replies were held for up to 8 ms](bugs/l18-long-holds.md)
- [The lab could not mount an XFS again after a power cut](bugs/lab-cannot-mount-xfs-again.md)
- [Large writes, or a bulk copy, cost a sound host its mirrors and its local copy](bugs/large-writes-cost-a-host-its-mirrors.md)
- [Several `detach` runs at once removed every member](bugs/last-member-is-detached.md)
- [N226: a rollback that had changed nothing still cut a client off](bugs/late-halt-of-a-refused-rollback.md)
- [Leads that nobody has followed](bugs/leads.md)
- [One host that was left behind barred every handover](bugs/left-behind-host-bars-handovers.md)
- [With one host left behind, no database was backed up](bugs/left-behind-host-bars-the-backup.md)
- [Local copies were neither verified nor reported (N20, K24)](bugs/local-copies-go-unchecked.md)
- [A local copy gets an added volume only as fast as the link](bugs/local-copy-waits-for-the-link.md)
- [N204: a node that heard of a lock before an earlier removal refused that config](bugs/lock-overtakes-a-removal.md)
- [A backlog by reference lost all its cuts at the default journal size](bugs/long-batches-gave-up-a-backlogs-cuts.md)
- [A volume that a promotion lost came back blank under its old export name](bugs/lost-volume-keeps-its-name.md)
- [The manual was wrong, silent or at odds with itself (N54)](bugs/manual-at-odds-with-itself.md)
- [A volume with many holes backed up slowly (N169)](bugs/many-holes-back-up-slowly.md)
- [N303: many pleas made many leaders](bugs/many-pleas-many-leaders.md)
- [With 14 shards on a host, a small backlog ends the mirrors (N76)](bugs/many-tails-fill-the-mirror.md)
- [A shard with many volumes could not be moved](bugs/many-volumes-outlasted-the-handover.md)
- [The mapper deletes the links of an LVM group named `tidemark` (N88)](bugs/mapper-deletes-lvm-links.md)
- [The mapper forgot a stop that systemd had not heard](bugs/mapper-forgets-a-stop.md)
- [The mapper went by its own memory (N39)](bugs/mapper-goes-by-its-memory.md)
- [U7: the mapper started stopped databases, and a new file system filled the disks](bugs/mapper-starts-and-fills.md)
- [N152: a mark seemed to cost a copy its good block](bugs/mark-over-an-unapplied-block.md)
- [Stalls and hangs whose cases no longer show them](bugs/mended-by-the-redesign.md)
- [S29: a host that had lost its peers could put the whole image over 30 s behind](bugs/missed-patient-cut-is-not-retried.md)
- [A move waited for good for points that its joiner had given up](bugs/move-awaits-points-that-are-due.md)
- [A `move` beside a `reload` left a database down (N125)](bugs/move-beside-a-reload.md)
- [A `move` changed what a volume read](bugs/move-changes-a-volume-that-parted.md)
- [N271: a move deleted the only good copy of a snapshot's block](bugs/move-deletes-the-only-good-block.md)
- [A move from a stopped node leaves its engine running (N89)](bugs/move-from-a-stopped-node.md)
- [N146: moving both standby copies in turn ended the history, unsaid](bugs/moving-copies-ends-the-history.md)
- [A link that drops large packets passes for a backlog now and then](bugs/mtu-black-hole-passes-for-a-backlog.md)
- [N1: an adopted namesake on a host that missed the removal](bugs/n01-namesake-after-a-missed-removal.md)
- [N164: slow commits fell ever further behind the cuts](bugs/n164-commits-fall-behind.md)
- [N165: slow disks left etcd without a leader](bugs/n165-slow-etcd-disks.md)
- [N23: losing the first rack silenced the site's alerts](bugs/n23-one-rack-silences-alerts.md)
- [N24: a dead source's databases were not called down](bugs/n24-dead-source-looks-served.md)
- [N25: a database on two hosts was started on both](bugs/n25-split-database-on-both-hosts.md)
- [N26: exit 0 with wrong or lost output](bugs/n26-exit-zero-without-the-output.md)
- [A busy host's checkpoints held up its writes (N260)](bugs/n260-every-checkpoint-hurried.md)
- [Cold writes queue while the disk has a slow spell (N262, still open)](bugs/n262-cold-writes-wait-for-the-disk.md)
- [A paced move at the source was slower and no gentler (N263)](bugs/n263-paced-move-at-the-source.md)
- [N27: `doctor` checked an outdated file](bugs/n27-doctor-checks-the-file.md)
- [N30: a proxy's checks swamped the HTTP port](bugs/n30-checks-swamp-the-http-port.md)
- [N339: a drain kept a database stopped that was handed back](bugs/n339-drain-keeps-a-database-stopped.md)
- [N340: a fenced site kept the devices of a node that was down](bugs/n340-fenced-site-keeps-a-dead-nodes-devices.md)
- [N50: bundles kept an etcd member's old address](bugs/n50-old-etcd-address-in-bundles.md)
- [N51, N57: `limit` lived only in etcd](bugs/n51-n57-limit-lives-only-in-etcd.md)
- [N52: a config that etcd would never take](bugs/n52-config-too-large-for-etcd.md)
- [N56, N58: three readers of the certificate disagreed](bugs/n56-n58-certificate-in-use.md)
- [N64: after a new authority, one node could not fence the old site](bugs/n64-new-authority-voids-the-epoch.md)
- [N70: freeing what `status` asked for was not enough](bugs/n70-status-asks-for-too-little.md)
- [A client of a removed volume reconnected to its namesake, and read zeroes](bugs/namesake-keeps-the-export-name.md)
- [A new volume was withheld for its namesake (N121)](bugs/namesake-of-a-withheld-volume.md)
- [A new channel shipped nothing until the source's volumes had caught up](bugs/new-channel-waited-for-the-volumes.md)
- [The manual's change of path was not taken for an adopted volume (N43)](bugs/new-path-of-an-adopted-volume.md)
- [A shard that was added after a promotion passed for a lost disk at the old source](bugs/new-shard-passes-for-a-lost-disk.md)
- [A new volume in a parted database cost its neighbours their last whole cut](bugs/new-volume-drops-kept-cut.md)
- [A used-up `fs.aio-max-nr` halts no shard (K39)](bugs/no-aio-context.md)
- [K51: nothing commits while either site's etcd has no majority (open)](bugs/no-commit-without-etcd.md)
- [A shard has no mirrors after its volumes change (K52)](bugs/no-mirrors-after-a-change-of-volumes.md)
- [A shard stopped for lack of space with 70 GB free (N168)](bugs/no-space-with-room-left.md)
- [A source node cannot start on a full XFS (N59)](bugs/no-start-on-a-full-xfs.md)
- [A spanning database could not go home](bugs/no-way-home.md)
- [O7: a forgotten handover set answered writes aside](bugs/o07-forgotten-handover.md)
- [A backup of the old source was carried back over later writes](bugs/old-backup-is-carried-back.md)
- [N272: a returned copy was deleted with the only points, and its snapshots stayed hidden](bugs/old-copy-has-the-only-past.md)
- [An old export name opened on other data](bugs/old-export-names-open-on-other-data.md)
- [A refused start on an old data folder zeroed an adopted volume](bugs/old-folder-zeroes-adopted-volume.md)
- [A replaced host shrank a volume of the standby's image](bugs/old-host-shrinks-the-image.md)
- [N212: a cut-off owner ships past its seal, and copies are levelled by position alone](bugs/old-owner-ships-past-its-seal.md)
- [One bad block ends a shard's salvage](bugs/one-bad-block-ends-the-salvage.md)
- [Callers that send one byte took nearly all the memory that is allowed](bugs/one-byte-callers-near-the-bound.md)
- [One shard's early hang-up hid a link that drops large packets](bugs/one-early-hang-up-hides-a-black-hole.md)
- [One fault in the file of mark keys lost keys, and brought the public one](bugs/one-file-of-mark-keys.md)
- [Open bugs, worst first](bugs/open.md)
- [The oracle forgot that a part of a cut was half rolled back](bugs/oracle-forgets-a-torn-part.md)
- [N183: the oracle blamed a local copy that held the promoted cut](bugs/oracle-forgot-an-unread-start.md)
- [Four seeds that the oracle judged wrongly (N284)](bugs/oracle-of-four-seeds.md)
- [U2 and U3: a shutdown stranded a mount, and one waiting shard kept every database down](bugs/order-of-the-units.md)
- [A link outage was blamed on a source's full or hung disk](bugs/outage-blamed-on-a-disk.md)
- [A shard was left behind 80 ms after the link returned](bugs/outage-counted-against-a-shard.md)
- [A promotion that overruled another kept its export names](bugs/overruling-keeps-the-names.md)
- [N184: a disk's own earlier key passes for a rival's](bugs/own-key-passes-for-a-rival.md)
- [An owner heard late that its handover was refused](bugs/owner-hears-late-of-a-refused-handover.md)
- [An owner stepped down for an earlier owner, and then called its disk old (N349)](bugs/owner-stepped-down-for-an-earlier-one.md)
- [A parted database that gained a volume was not taken back (N141)](bugs/parted-database-gains-a-volume.md)
- [A promotion skipped the partings of an older image, and called an incomplete database whole](bugs/partings-of-an-older-image.md)
- [K54: a host 30 ms from its leader was part of no patient cut](bugs/patience-ends-early.md)
- [A copy whose pledged history was deleted held a promotion up for good](bugs/pledge-outlasts-its-history.md)
- [A point passed for whole though it lacked a removed volume, and three like leads (N63)](bugs/point-lacks-a-removed-volume.md)
- [PostgreSQL was damaged when its log's host lost power (N60)](bugs/postgresql-replays-from-its-cache.md)
- [N273: `promote --at` ended a locked snapshot, or left no site serving](bugs/promote-at-ends-a-lock.md)
- [`promote` of a deposed site that had not heard exited 0, and called the real source fenced](bugs/promote-of-an-unheard-old-source.md)
- [`promote` did not name a database that was still withheld](bugs/promote-omits-still-withheld.md)
- [`promote` gave a shard to the standby copy whose volume device hung](bugs/promote-picks-hung-volumes.md)
- [After the upgrade, `attach` served half a rollback that 0.2.0 had promoted (N105)](bugs/promoted-half-rollback-of-0.2.0.md)
- [A promoted site cannot roll back until the rejoin (N83)](bugs/promoted-site-cannot-roll-back.md)
- [N159: a promoted site made no snapshots, points or backups](bugs/promoted-site-keeps-no-past.md)
- [A promoted trial's folder was taken beside an empty etcd (K16)](bugs/promoted-trial-beside-an-empty-etcd.md)
- [N265: a promotion waited for a vote of the dead site](bugs/promotion-awaited-a-dead-voter.md)
- [A promotion in the middle of a handover left no salvage](bugs/promotion-in-mid-handover.md)
- [After a promotion, a damaged owner overwrote its sound second copy with marks](bugs/promotion-marks-the-second-copy.md)
- [A second promotion on an empty etcd dropped all that the first had answered (K19)](bugs/promotion-repeats-on-an-empty-etcd.md)
- [qemu's writes failed in a node's restart (N40)](bugs/qemu-fails-in-a-restart.md)
- [R1: a mark replaced a good copy](bugs/r01-mark-replaces-good-copy.md)
- [R2: a node whose disk hangs is taken over when it gets a config](bugs/r02-config-silences-a-hung-node.md)
- [R3: the guard against etcd's stale read, on real processes](bugs/r03-stale-etcd-read.md)
- [R4a: two bad sectors in the last sync dropped an answered write](bugs/r04a-wide-damage-in-the-last-sync.md)
- [R4b: a seal that only etcd saw broken](bugs/r04b-seal-broken-unseen.md)
- [R4c: a frozen site of one host understated its lag](bugs/r04c-frozen-lone-host.md)
- [R4d: a restore with one copy silent may take an older image](bugs/r04d-restore-with-a-silent-copy.md)
- [R4e: a version of a disputed block could go unsaved](bugs/r04e-unsaved-versions.md)
- [R4f: a deleted `kept` file went unnoticed](bugs/r04f-deleted-kept-file.md)
- [R4h: the source did not call a new or returning shard unprotected](bugs/r04h-new-shard-passes-for-protected.md)
- [R4j: a rebuilt copy never regained the whole image](bugs/r04j-rebuilt-copy-lacks-kept-cuts.md)
- [R4k, S25: on a full disk the whole image was "promotable", and could not be promoted](bugs/r04k-whole-image-on-a-full-disk.md)
- [During a rejoin, a second copy that fell behind stood still](bugs/r04l-second-copy-during-a-rejoin.md)
- [R4m: a host that ships slower than it writes held every database back](bugs/r04m-slow-shipper.md)
- [R4n: a sound disk was condemned when etcd had forgotten its seal and its peers were silent](bugs/r04n-forgotten-seal-and-silent-peers.md)
- [R4n: after a restart, one bad sector in the journal's last sync stopped the shard](bugs/r04n-recovery-gives-up-the-parity.md)
- [R4n: a tail with a removed volume's writes needed that volume back](bugs/r04n-tail-of-a-removed-volume.md)
- [R4o: a status that was watching said "copying" after the standby had lost everything](bugs/r04o-watcher-remembers-a-lost-record.md)
- [R4p: a blank copy of a withheld shard was promoted, and overwrote the only image](bugs/r04p-blank-copy-is-promoted.md)
- [R4q: a promotion forgets the second copy of a shard that its cut lacks](bugs/r04q-second-copy-of-a-withheld-shard.md)
- [`exports` guesses the names of a silent node's volumes](bugs/r05-exports-guesses.md)
- [A rejoin's carry-back overwrites a database that was attached meanwhile](bugs/r06-carry-back-overwrites.md)
- [A rejoin carries back less than the old source has, and says nothing](bugs/r07-carry-back-passes-over.md)
- [A database that was withheld by 0.1.0, or restored since, is passed over by the rejoin](bugs/r08-carry-back-forgets-withheld.md)
- [Two shards that did not follow a reload after a change of roles](bugs/r09-reload-after-a-change-of-roles.md)
- [A disk's error passed for "there is none"](bugs/read-error-passes-for-no-config.md)
- [An adopted file that was removed and added again behind its node's back was wiped](bugs/readded-adopted-file-is-wiped.md)
- [Copying a snapshot with qemu-img stopped the shard's writes](bugs/reading-a-snapshot-stops-writes.md)
- [A shard that was removed and added again zeroed blocks of its adopted file](bugs/readopted-file-is-zeroed.md)
- [On a rebuilt copy, deleting a snapshot freed nothing (N119)](bugs/rebuilt-copy-keeps-deleted-snapshots.md)
- [Replacing both standby disks in turn ended every snapshot](bugs/rebuilt-copy-lacks-its-snapshots.md)
- [A refused config came back at a restart, on a node that had stored none before](bugs/refused-first-config-comes-back.md)
- [A refused `promote --image before-rejoin` had rejoined the site](bugs/refused-promotion-rejoins.md)
- [A refused `promote --at --yes` stopped the history](bugs/refused-promotion-stops-the-history.md)
- [A refused rollback left a volume dead](bugs/refused-rollback-kills-the-volume.md)
- [A refused write ends the next engine's TCP connection (N84)](bugs/refused-write-ends-the-next-engine.md)
- [A reload that changed a volume's database tore out its mounted device (N9)](bugs/regrouped-volume-loses-its-device.md)
- [A rejoin erased answered writes that only a local copy had](bugs/rejoin-erases-a-local-copy.md)
- [A rejoin just after the fence skipped the carry-back (N335)](bugs/rejoin-just-after-the-fence.md)
- [`rejoin` waited for ever once its site was the source (N45)](bugs/rejoin-never-ends.md)
- [A refused `promote --image before-rejoin` shut away the only image, if a fenced node ran 0.1.0](bugs/rejoin-of-nodes-that-were-not-upgraded.md)
- [`rejoin --without-node` was refused, with the advice to use it](bugs/rejoin-refuses-its-own-advice.md)
- [A rejoin sends again what the old source did not hear was committed (N97, open)](bugs/rejoin-resends-an-unheard-commit.md)
- [A reload beside a switchover left writes stopped, and hung (N127)](bugs/reload-beside-a-switchover.md)
- [A reload of the history's settings discards a drill's writes](bugs/reload-ends-a-drill.md)
- [Commands gave up on an etcd that stalled](bugs/reload-gives-up-on-etcd.md)
- [A reload that grew a volume past 256 TiB stopped its shard in both sites (N338)](bugs/reload-grows-a-volume-too-far.md)
- [A reload stranded a shard, or gave things up unasked (N37, N42, N48, N66)](bugs/reload-judged-by-the-homes.md)
- [A reload could leave one standby copy out of step for a moment](bugs/reload-leaves-a-copy-behind.md)
- [A reload gave up the second copy that had the only image](bugs/reload-moves-the-only-copy.md)
- [A reload raced the group's first config](bugs/reload-races-the-first-config.md)
- [One reload removed a locked snapshot's last copies (N274)](bugs/reload-removes-a-locked-snapshot.md)
- [`reload` returned while the volume that it had added was still refused](bugs/reload-returns-before-a-volume-serves.md)
- [`reload` returned just before the standby's copies were opened again](bugs/reload-returns-before-the-standby.md)
- [A promoted site could not remove an idle shard (N137)](bugs/removal-at-a-promoted-site-stalls.md)
- [Removing a database ended its snapshots, and the plan did not say so](bugs/removal-ends-snapshots-unannounced.md)
- [`reload --yes` removed a volume under a client of `NAME@stale`](bugs/removal-overlooks-clients.md)
- [Removing a volume from a stood-in shard left its second copy out of step](bugs/removal-strands-a-stood-in-copy.md)
- [A removed node that had stored no config forgot its removal](bugs/removed-before-its-first-config.md)
- [Removing any database barred every earlier snapshot from drills](bugs/removed-database-bars-snapshot-drills.md)
- [A removed host that booted again served its old databases](bugs/removed-host-serves-on.md)
- [The removal of a whole shard waited for nothing (N103, N104)](bugs/removed-shard-awaits-nothing.md)
- [A removed volume's file was still scrubbed, and what was put there later was zeroed](bugs/removed-volume-is-scrubbed.md)
- [A reload that removed a volume ended while its file lacked answered writes (N348)](bugs/removed-volumes-file-lacked-writes.md)
- [During a reload, the standby said for 0.1 s that it had no image](bugs/reopening-copy-denies-the-image.md)
- [A repair changed existing snapshots, and a backup got it late](bugs/repair-changes-snapshots.md)
- [After a restore onto a new machine, the old machine still answered](bugs/replaced-host-answers.md)
- [An old folder's replay did not set one block aside (N130)](bugs/replay-misses-a-block.md)
- [A copy that was opened again just after a move lost its snapshots](bugs/restart-after-a-move-drops-snapshots.md)
- [A restore waited for ever behind a handover that nobody could decide](bugs/restore-behind-an-undecided-handover.md)
- [A restore called itself lossless by a seal from a backup of etcd (N356)](bugs/restore-believed-an-old-seal.md)
- [`restore` found nothing to do, as a former owner had just woken](bugs/restore-believes-a-woken-owner.md)
- [After a promotion by 0.1.0, `restore` took the fenced site for a silent one](bugs/restore-beside-a-fenced-site.md)
- [`restore` blanked a database whose local copy was whole](bugs/restore-blanks-a-local-copy.md)
- [`restore` says "the image that was promoted", and gives an older one](bugs/restore-calls-an-older-image-promoted.md)
- [The plan of `restore` called an old cut "about 10 ms" old](bugs/restore-dates-an-old-cut-now.md)
- [`restore` called a cut "still moving" that a copy had yet to store](bugs/restore-does-not-wait-for-a-stored-commit.md)
- [A restore at the source silently ends a drill](bugs/restore-ends-a-drill.md)
- [After a restore, older images served a blank volume as whole](bugs/restore-forgets-when-volumes-came.md)
- [`restore` offered a loss while the shard's last writes were still crossing](bugs/restore-gives-up-a-tail-on-its-way.md)
- [`restore` hung on a local copy that had restarted, or whose disk hung](bugs/restore-hangs-on-a-local-copy.md)
- [`restore` went by a rolled-back site's old config](bugs/restore-on-an-old-config.md)
- [`restore` served an image that was a whole epoch old](bugs/restore-takes-a-copy-that-slept.md)
- [`restore-backup` exited with 0 after restoring damage, or leaving a database out (N279, and part of N285)](bugs/restore-trusts-a-backup-too-far.md)
- [`restore` waited for as long as another shard's backlog fell, though no cut could come](bugs/restore-waits-for-a-stand-in-that-cannot-ship.md)
- [A restored heir served under the old owner's export names](bugs/restored-heir-has-the-old-owners-names.md)
- [A key that was revoked, or had expired, went on writing (N283, N202, U16)](bugs/revocation-missed-a-key.md)
- [N202: a revoked node that its peers cut off first never heard of it](bugs/revoked-node-never-hears.md)
- [After a failback, a rollback could neither finish nor be undone (N120)](bugs/rollback-after-a-failback.md)
- [A rollback blocked another host's restore, and a reload left it with no way on](bugs/rollback-meets-restore-and-reload.md)
- [A rollback past a growth erased data that its plan did not count](bugs/rollback-past-a-growth.md)
- [A rollback is refused past a volume that 0.2.0 added (N138, open)](bugs/rollback-past-an-older-addition.md)
- [A rollback exited 0, and left blocks that a trusted file had got wrong (N144)](bugs/rollback-skips-disputed-blocks.md)
- [A rollback went to another point than the one that was meant](bugs/rollback-takes-another-point.md)
- [A rollback of a withheld database kept nothing of it (U14)](bugs/rollback-without-an-undo.md)
- [A rollback's room is counted, and not set aside](bugs/room-for-a-rollback.md)
- [S1: uneven syncs at the standby choked the link](bugs/s01-uneven-standby-syncs.md)
- [S2, R4i: by default, mirrors were given up for being slow](bugs/s02-mirrors-given-up.md)
- [S3: a host that died in an outage or a burst stalled the whole image](bugs/s03-host-lost-while-alone.md)
- [S5: a starved mirrored host held every database back](bugs/s05-starved-source.md)
- [S7: `promote` gives shards to a node whose disk has failed](bugs/s07-failed-disk-owns.md)
- [S8: a late `promote --without-etcd` leaves no site that takes writes](bugs/s08-late-order.md)
- [S9: the advice of `promote` shuts away the last copy](bugs/s09-rejoin-to-a-lost-site.md)
- [S10: a shard that stopped in a burst kept the whole link](bugs/s10-stopped-shard-keeps-the-link.md)
- [S11, S4: one machine that lost some of its paths stopped every commit](bugs/s11-s04-partly-cut-off.md)
- [S14: a large cycle needed unbounded memory at the standby](bugs/s14-large-cycle-in-memory.md)
- [S15: one unreadable sector kept a shard down](bugs/s15-one-unreadable-sector.md)
- [S16: a growth that a device lacked was accepted](bugs/s16-growth-past-a-device.md)
- [S21: on a flapping link, a change of copy lost a large cycle's progress (closed)](bugs/s21-flapping-link.md)
- [S22: `restore` is refused while the standby has under four journals free](bugs/s22-restore-on-a-full-standby.md)
- [S23: a host that lost only its route to the other site stalled the whole image](bugs/s23-host-without-link.md)
- [S27: a node with a full disk refuses a peer that has a new key of marks](bugs/s27-full-node-refuses-a-key.md)
- [S30: a database that was attached still barred the rejoin](bugs/s30-attached-database-bars-the-rejoin.md)
- [A salvage did not know an heir that was confirmed with the link down (N64)](bugs/salvage-misses-a-confirmed-heir.md)
- [Old content was saved ahead of a replay](bugs/saved-ahead-of-a-replay.md)
- [A flood of scattered writes took a quiet database's points (N123)](bugs/scattered-flood-takes-quiet-points.md)
- [A second drill starts beside one that was written to](bugs/second-drill-beside-a-written-one.md)
- [A rollback that was run twice destroyed writes, and took no undo](bugs/second-rollback-takes-no-undo.md)
- [2,700 seeds from 11000001](bugs/seeds-from-11000001.md)
- [20,000 seeds from 71000001](bugs/seeds-from-71000001.md)
- [Thirteen seeds with moves that failed on 0.2.0 (N68)](bugs/seeds-from-91000001.md)
- [Fresh seeds with moves (N68)](bugs/seeds-from-93000001.md)
- [8,400 seeds from 95000001](bugs/seeds-from-95000001.md)
- [`SeldomAwake` passed by the luck of its seeds](bugs/seldom-awake-by-luck.md)
- [Set-ups that raced (N131, K71)](bugs/set-ups-that-raced.md)
- [A dispute that was settled by the runbook left the standby wrong](bugs/settled-dispute-leaves-copies-unequal.md)
- [One shard's folder from another group was promoted, and the good copy overwritten](bugs/shard-of-another-group-is-promoted.md)
- [One sick standby disk makes a good backup exit 1](bugs/sick-copy-fails-a-good-backup.md)
- [W42 and S31: the seeds that failed in a sweep of 20,000](bugs/simulated-seeds.md)
- [A reload committed cuts on one standby copy](bugs/slow-catch-up-of-small-writes.md)
- [On a slow disk, a drill of a kept point ended as it began](bugs/slow-disk-ends-a-drill-of-a-point.md)
- [A site that is slow all over kept no leader (N136)](bugs/slow-site-keeps-no-leader.md)
- [Small trims took more memory than the sizing page allows](bugs/small-trims-outgrew-the-memory.md)
- [A smaller adopted volume under a removed one's name stopped both standby copies](bugs/smaller-volume-of-a-removed-name.md)
- [A snapshot could not be made just after a pause of the commits](bugs/snapshot-held-behind.md)
- [N145: `snapshot create` deleted a snapshot of the same name](bugs/snapshot-replaced-after-a-removal.md)
- [A source's snapshot was on one copy, and status did not say so](bugs/source-snapshot-on-one-copy.md)
- [A rollback that died between two hosts lost later writes, or its target (N10, K8)](bugs/split-rollback.md)
- [A standby with a history read old content one page at a time](bugs/staged-slices-outran-the-read-ahead.md)
- [After a large trim and a kill, a small backlog stalled the recovery point (N44)](bugs/staged-zeroes-hid-nothing.md)
- [A backup of a stalled standby got today's date](bugs/stale-backup-is-dated-today.md)
- [A stale standby node that refills etcd undoes a detach (N92)](bugs/stale-node-undoes-a-detach.md)
- [An order that had stalled acted on what its plan never saw (K12, N62)](bugs/stalled-orders.md)
- [A dead host's backlog ignores the cap (N77)](bugs/stand-in-ignores-the-cap.md)
- [A mirrored host that died in a backlog was left behind](bugs/stand-in-is-left-behind.md)
- [N227: a stand-in reported a second copy's cut as the other site's](bugs/stand-in-outlives-the-rejoin.md)
- [A stand-in was left behind on a thin link](bugs/stand-ins-batch-outlasts-the-patience.md)
- [A starved standby copy kept the stream, and held the whole image back](bugs/starved-copy-keeps-the-stream.md)
- [`status` buried the wait for `confirm` (K37)](bugs/status-buries-the-wait-for-confirm.md)
- [An old owner that stepped down zeroed an adopted file](bugs/stepping-down-wipes-an-adopted-file.md)
- [N201: seventeen leaders in seven seconds](bugs/storm-of-leaders.md)
- [N155: status promised survival to a group with no local copies](bugs/survival-without-handovers.md)
- [`survives_one_loss` was true with one machine ailing](bugs/survives-one-loss-with-an-ailing-machine.md)
- [After an interrupted switchover, all new writes lay on one disk (N7)](bugs/switchover-leaves-one-copy.md)
- [A switchover lost the writes of a shard that was added while it drained](bugs/switchover-passes-over-a-new-shard.md)
- [L7: a switchover took a disk that was still mounted](bugs/switchover-takes-a-mounted-disk.md)
- [One machine's bad paths held the whole image back for good](bugs/t-bad-paths.md)
- [A carry-back trusted an old or a damaged disk](bugs/t-carry-back-from-a-bad-disk.md)
- [A carry-back stopped for good at a bad block, and passed over a database that had gained a volume](bugs/t-carry-back-stops-or-skips.md)
- [A cut tore an aligned block of 4 KiB](bugs/t-cut-tears-a-block.md)
- [A dead link took 3 s of writes, which were all sent again](bugs/t-dead-link-is-fed.md)
- [A detached shard's last image was never copied again](bugs/t-detached-image-is-not-copied.md)
- [A client of an ended drill reconnected to the next one](bugs/t-drill-client-rode-on.md)
- [One zeroed block made a first copy write marks over an adopted volume](bugs/t-first-copy-marks-the-only-copy.md)
- [A rejoin that compares did not set a grown part aside](bugs/t-grown-part-not-set-aside.md)
- [A host with a sick disk stalled the whole image](bugs/t-hung-disk-is-not-stood-in-for.md)
- [A shard that was removed and added again unheard was never protected after the failback](bugs/t-lost-rebirth.md)
- [A volume that was moved as the manual says was replaced by an empty file](bugs/t-moved-volume-served-blank.md)
- [A refused start on an old folder rolled an adopted volume back](bugs/t-old-folder-mends-adopted-volume.md)
- [Four seconds of read errors destroyed blocks in all three copies](bugs/t-passing-read-errors.md)
- [A rejoin that 0.1.0 had begun set nothing aside](bugs/t-rejoin-begun-by-0.1.0.md)
- [A rejoin ended the old image before the new one was whole](bugs/t-rejoin-commits-without-a-shard.md)
- [`restore --without-standby` still asked for the lost site](bugs/t-restore-after-a-0.1.0-promotion.md)
- [Status said that it served a database which refused clients](bugs/t-said-to-be-served.md)
- [After a failback, an empty disk started on its site's old config](bugs/t-stale-config-after-a-failback.md)
- [A rolling upgrade from 0.1.0 destroyed the whole image](bugs/t-upgrade-loses-whole-image.md)
- [`status --watch` kept the config of its start](bugs/t-watch-kept-its-config.md)
- [System tests that failed once on a crowded machine](bugs/tests-on-a-crowded-machine.md)
- [A search for system tests that fail now and then (N252)](bugs/tests-that-fail-now-and-then.md)
- [The load left replies unread](bugs/the-load-left-replies-unread.md)
- [A test's thin link starved sound hosts](bugs/thin-link-with-huge-packets.md)
- [A trim on a device that cannot zero stopped the shard's writes (N34)](bugs/trim-of-a-plain-device.md)
- [A trusted volume went back to its old content at a move](bugs/trusted-volume-goes-back-at-a-move.md)
- [Two cuts with one number were called promotable](bugs/two-cuts-with-one-number-called-promotable.md)
- [N266 and N267: two promised times that a busy machine misses](bugs/two-timed-misses.md)
- [N213: a restore took over a minute, in two waits for writes that could not come](bugs/two-waits-of-a-restore.md)
- [U4: `attach --even-if-mixed` served half a database](bugs/u04-even-if-mixed.md)
- [U6: changes of role block the loop (partly mended)](bugs/u06-role-changes-block-the-loop.md)
- [U8: shared blocks, too little to free, and devices of other sizes](bugs/u08-space-and-sizes.md)
- [U9: databases that were down only warned, and four smaller faults](bugs/u09-databases-down-only-warn.md)
- [One unreadable sector in a log that was not needed kept a shard down](bugs/unreadable-log-keeps-a-shard-down.md)
- [A removed host could serve if it could not read its removal (part of N285)](bugs/unreadable-removal-passed-for-none.md)
- [Upgraded nodes did not start if 0.1.0's last reload had removed a volume](bugs/upgrade-after-a-removal.md)
- [The upgrade refuses an export name that clients use (N95)](bugs/upgrade-refuses-a-name-in-use.md)
- [A source node that had lost its disk under 0.1.0 did not start after the upgrade](bugs/upgrade-with-a-lost-disk.md)
- [`verify` and the scrub read the page cache](bugs/verify-reads-the-cache.md)
- [After a rebuild, a mirror and a voter could share the owner's rack (N294)](bugs/voter-in-the-owners-rack.md)
- [W1: commands trust an old copy of the config](bugs/w01-older-file.md)
- [W2: a cycle that could not be read counted as delivered](bugs/w02-unreadable-cycle.md)
- [W3: a dead device or a shortened file read as zeroes](bugs/w03-short-reads.md)
- [W4 and W10: an heir's old disk, and heirs after `detach`](bugs/w04-w10-heirs.md)
- [W5: a folder of another group was taken for the node's own](bugs/w05-foreign-folder.md)
- [W6: a cancelled or stalled switchover still promotes](bugs/w06-stalled-switchover.md)
- [W7: `salvage` exits 0 without the writes](bugs/w07-salvage-done-by-name.md)
- [W8: `restore` erased an intact adopted volume](bugs/w08-restore-erases-only-copy.md)
- [W9 and W11: a standby overwrote what it found in an adopted file](bugs/w09-w11-standby-overwrites-found-data.md)
- [W11: a late mount hid a node's store](bugs/w11-late-mount.md)
- [W12: two volumes shared one file](bugs/w12-one-file-two-volumes.md)
- [W13: a copied folder was trusted before it was synced](bugs/w13-copied-folder.md)
- [W14: two nodes take writes for one volume](bugs/w14-two-owners.md)
- [W15: changing `first_source` makes two sources](bugs/w15-first-source.md)
- [W16: a node with replication off writes under its seal](bugs/w16-unreplicated-under-a-seal.md)
- [W17: a node and its clone both confirmed writes](bugs/w17-cloned-node.md)
- [W18: a fenced site served and salvaged a disk that was old or empty](bugs/w18-lost-disk-at-a-fenced-site.md)
- [W19: a volume that never reached the standby is served blank](bugs/w19-uncopied-volume.md)
- [W20: a dead client's write landed after its successor had read](bugs/w20-dead-clients-write.md)
- [W21: a promotion took the point that an earlier run had named](bugs/w21-another-runs-point.md)
- [W22 and W26: the past was taken from a later volume of the same name](bugs/w22-w26-a-later-volume.md)
- [W23: one large trim made both copies delete the history](bugs/w23-slow-history.md)
- [W24: a reload or a switchover deleted the history unasked](bugs/w24-history-deleted-unasked.md)
- [W25: the time that a drill printed promoted the point before](bugs/w25-drill-time.md)
- [W27: after an outage, a point held writes from after its time](bugs/w27-outage-dates.md)
- [W28: a listed point could not be promoted, or another was served](bugs/w28-listed-points.md)
- [W29: an unmirrored source disk from the last moment passes as current (narrowed, and now a limit)](bugs/w29-disk-from-the-last-moment.md)
- [W30: status said promotable, and `promote` refused](bugs/w30-promotable-behind-a-silent-leader.md)
- [W31: the source gave a small lag after the standby had lost a shard](bugs/w31-lag-of-a-lost-image.md)
- [W32: two clock faults that cancel give a wrong cut (an assumption)](bugs/w32-clock-faults-that-cancel.md)
- [W33: a source that starts with the link down serves, though it may be deposed](bugs/w33-unconfirmed-source.md)
- [W34: volumes that swapped content before their first pass were served](bugs/w34-swapped-content.md)
- [W35: `restore --yes` keeps writes that depended on lost ones](bugs/w35-restore-and-dependent-writes.md)
- [W37: a blank volume in a copied folder of 0.1.0 counted as lost](bugs/w37-copied-blank-volume.md)
- [W40: data that looks like a mark](bugs/w40-data-like-a-mark.md)
- [W43: `restore` offered to lose writes that neighbours had saved](bugs/w43-restore-gives-up-saved-writes.md)
- [N182: a node's wait for another clock was counted as lag](bugs/wait-for-a-clock-counted-as-lag.md)
- [Writes wait though part of the site runs (K36, K37)](bugs/waits-that-the-site-cannot-end.md)
- [`status --watch` judged the other site by a look one interval old](bugs/watch-looks-too-early.md)
- [N277 and U13: deleted snapshots and discarded points came back](bugs/what-has-ended-returns-with-a-copy.md)
- [Three places where a version of a block was dropped (K28)](bugs/what-marks-and-comparisons-dropped.md)
- [`promote --image whole` left a database at two moments](bugs/whole-image-parts-a-database.md)
- [N175: a host that woke from a freeze said that it served](bugs/woken-host-says-it-serves.md)
- [Plain writes overflowed the superblock](bugs/writes-overflow-the-superblock.md)
- [A source's writes stopped for seconds behind one checkpoint (N166)](bugs/writes-stop-behind-a-checkpoint.md)
- [N148: a wrong wall clock ended snapshots](bugs/wrong-clock-ends-a-snapshot.md)
