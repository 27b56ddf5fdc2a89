# E1: a node's key could begin an epoch

**How it showed.** Found by reading. With a standby node's key, one `etcdctl put` of a record of epoch 2 promoted the
standby and fenced the source. A hello or a report with that epoch did the same.

**Cause.** A node took the highest epoch that it heard of, from anyone.

**Fix.** `promote` signs the epoch once the votes are in, and the signature is part of the epoch. Every record that
would change a node's epoch passes `node::EpochGate`, at the leader too. An epoch with no signature counts if two other
nodes say that they are in it. A second copy also refuses a stand-in from the deposed site.

**Tests.** `test_warrants.py`, `Warrants.*`, `Signature.*` and `Door.NoNodeOfTheDeposedSiteStandsInAtASecondCopy`.
With the two checks switched off, the door's test failed, and so did the seven of `Warrants.*` that forge an epoch. The forgery in
`test_warrants.py` promoted the standby on the build from before.

**Not chosen.**
- Demanding a signature above the epoch of the group's first config. A source that 0.1.0 deposed can adopt that config
  just before it hears of the promotion, and would then never be fenced. A replaced authority would strand old disks too.
- Witnesses alone: a site that is promoted with one node could not fence the source.
- Always overwriting a doubtful record in etcd: it may be a true promotion that this leader's old disk has missed.

**Cost.** After a promotion the record is about 1 KB larger, in every commit, report and superblock. That was not
measured. An unsigned epoch that only one node of a larger site knows fences nobody until `promote` is run again.

**Two keys (K32).** Two nodes' word still stood for a signature. A first try to end that was undone: a source would go on answering after a promotion by 0.1.0's command,
which signs nothing. Nodes now [refuse that command](../decisions/formats.md), so witnesses count for nothing, neither for an epoch nor for a rejoin.
They had two more uses. `promote` finished such an epoch without `--yes`, and no longer does. A plain `reload` signed it, which would have let two keys fence the source at the
next ordinary reload: it needs `--yes` if the other site answers from an earlier epoch. `Warrants.TwoNodesPassNoUnsignedEpochOnUntilAnOperatorSignsIt` replaces the test that demanded the witnesses.

## Stand-ins

**Cause.** Any source node could ship the shard of an owner that had been silent for 200 ms, with any content.

**Fix.** The owner tells its copies a secret, and marks with it each key that allows a stand-in and each record that it mirrors. A copy
takes from a stand-in only records whose marks follow on from its own position (`src/replication/ship/voucher.h`).

**Not chosen.**
- A signed seal, or neighbours that sign the ends of their tails. Any node may lead, so any can fence the tails and get that seal. One
  record of zeroes within its bounds then wipes a volume.
- Neighbours that sign the records. The last ones may be in one tail only, which may be the intruder's.
- The owner's signature on each run: a signature and a certificate for each write, where a mark has 8 bytes.
- A random secret for each run: a host that restarts and stops in an outage could not be stood in for.

**Tests.** `Door.NoCopyTakesAStandInThatItsSilentOwnerHasNotAllowed` and `Door.AStandInWithTheSealCannotWriteWhatTheOwnerDidNot`,
which were not run against the old code, though the scenario that they replace failed there; `Vouchers.*`; and `Signature.ASecretIsOfOneKey…`, with real certificates.

**Cost.** A mirrored host hashes each record once for each neighbour, on its loop. Progress notes grow by 19 bytes. A stand-in of an
older version is refused for an upgraded host. So is any, for a host that got a new key and has not shipped since.

**What I broke.** Acks leave the secret out, so a copy no longer saw that its partner stood exactly where it did.
`Reload.NoCutIsCommittedWithoutAStandbyCopyThatIsOpenedAgain` caught that, after it had landed. And in a rolling upgrade `survives_one_loss` was true
though an old leader would be refused (the tester `break1`). Such a node is now an exposure: `SourceStatus.CallsANodeThatIsTooOldToStandInAnExposure`.

**What a node's key can still do** is in docs/security.md. A stand-in still names the cuts, as any leader does.

**A returning host (K32)** at first checked no mark of what it took back: after an upgrade or a new key it could not, and would be stranded. The file `vouched` now tells it
when it can. The mandate in etcd could not, as an intruder can change that. Test: `TailRecovery.TakesBackNoRecordThatItDidNotVouchFor`.

## The config, and `promote`

**Cause.** Nodes took any later config from each other and from etcd, where a node's key can put one; one with a raised birth stamp makes a
volume blank. `promote`, even without `--yes`, gave the operator's order for any epoch that etcd or one node named.

**Fix.** `reload` signs the edition, and a node that holds one takes no unsigned change by hearsay. `reload` neither hands out nor builds on etcd's
edition unless it is signed or two nodes hold it. `promote` asks the same of an epoch, or `--yes`.

**Tests.** `Warrants.AConfigThatNoOperatorSignedIsNotTakenAndAReloadReplacesIt` and `test_promote_finishes_no_unsigned_epoch_unasked`.

The tester `break2` found that a `reload` of an unchanged file then signed nothing, so a node that had been away never caught up. It does now:
`Warrants.AReloadOfTheSameFileSignsAConfigWhoseSignatureDoesNotCount`.

It also found that `reload`, which at first passed over what only one node held, forgot every removal after a replaced authority: a new volume then had a removed
one's mail. It believes the source's nodes again: `Warrants.AReloadForgetsNoRemovalThatOnlyOneNodeHoldsUnsigned`.

**Cost.** An edition is about 1 KB larger. A node that missed a reload whose signature no longer counts, because the authority was replaced,
needs another `reload`.

**Measured.** 5fa821a against 909495f, which has this fix and some ninety other commits, in turn, as [the manual](../../docs/performance.md#on-a-real-disk) measures its
defaults. The machine's host was busy in most runs, and the slow ones follow the time that the virtual cores waited. No cost stands out of that noise.

| Build | Write p50, ms | Write p99, ms | Lag p99, ms | Cores' wait, s |
|---|---|---|---|---|
| 5fa821a | 1.5, 3.3, 3.7 | 9.3, 24, 20 | 77, 106, 100 | 0.05, 18, 22 |
| 909495f | 1.6, 6.6, 2.0 | 12, 164, 15 | 85, 399, 86 | 4.2, 53, 3.5 |
