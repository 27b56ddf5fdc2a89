# A shard that was removed and added again unheard was never protected after the failback

**Found by** the tester of operators (operator-1), on 637f221, 3 of 3 times.

**How it showed.** With the standby away, one `reload` removed a shard and another added it again. After a failover and a rejoin,
its database stayed unprotected for good, while `verify` said "The sites are equal". After a second failover it never served.

**Cause.** The promotion lost the removal, so the group went on with the earlier birth. The old source's store kept the later one in
`reborn_as`, so `has_left` held for ever. At a source, the volume was then added again without end.

**Fix.** A copy notes its reborn files as it enters an epoch. If the stream's layout has an earlier birth, the copy lists no changes, so it is
compared by checksums. With the first cut the file counts as that volume's again, once the copy's config has dropped the later birth too.
A source adds a volume with no lower birth than its file's. `verify` names a volume that a standby copy does not protect, and
`restore` does not take it from there.

**Not chosen** (argued, not built). Taking births from the deposed nodes would make the promoted site set its served volume aside.
Lowering `reborn_as` with the config would let a blank file pass for the volume: no journal records that a file was replaced.

**Test.** `LostRebirth.*` in `src/cluster/node/tests/rebirth_test.cc`. No test covers the new line of `verify`, or the birth of a volume that a source adds.

**Cost.** That one rejoin compares the shard by checksums. Two new fields in a shard's state, which need no migration.

**What is left** (read, not run). A copy that replaces its file for a lost birth only after it has entered the epoch, or whose config
lacks the volume at that moment, does not protect it until the next epoch or a rebuild. Status says so.
One try on real processes did not show it (K56): a shard was removed, added and removed again while the standby was away, and a reload followed the rejoin.

The simulator shows the second route, and it needs no rebirth: `ARejoinProtectsAVolumeThatItsConfigLacked`, a known bug's. The source takes the removal of a volume, and the standby is promoted before it hears of that.
After the rejoin and a `reload`, the old owner's copy still lacks the volume. With a whole shard in place of the volume it did not show. In one try with a rebirth, a `reload` before the rejoin avoided it.
To note such a file as refilled would be wrong, as the rejoin's comparison has passed it over. A fix must begin a first copy of that volume.
