# A shard has no mirrors after its volumes change (K52)

**Found** by reading. It is [open](open.md).

**How it shows.** With the link down, a reload grows a volume. The shard is unmirrored until the standby has passed that change, so the loss of its host stalls the whole image.

**Cause.** A stand-in sends no layout, so no tail may hold a record that the standby's layout does not describe.

**Options, on paper only.**

- Put the layout in the shard's key, marked by the owner, and let a stand-in send it. Layouts have no order: an attach or the end of a restore reaches the standby before the key,
  and a stand-in would undo it. And a leader or a standby of 0.2.0 would ship or take the records without the layout, so that half a rollback passed for an image.
  It needs numbered layouts, and a key that 0.2.0 refuses.
- Keep the tails, but ship from them only to a standby that has the layout. That ends no stall.
- Refuse such a reload while the link is down. A volume that is nearly full could then not grow in an outage.

**Test.** `AShardKeepsItsMirrorsWhenAVolumeGrows`, expected to fail.
