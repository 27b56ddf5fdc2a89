# Three places where a version of a block was dropped (K28)

**Who found it.** The author of [R1's fix](r01-mark-replaces-good-copy.md) and the tester of the store, by reading.

## A comparison from the source overwrote an adopted block

**Cause.** Where no write vouches for either version, a copy kept its own before it took its partner's, but not before it took the source's.

**Fix.** Both ask through `DigestLine::have_rivals_kept`. The source does so only for a copy of its own epoch: a seed differs by design, and keeping it could fill the disk.

**Cost.** One more round trip for each range with such blocks. **Test.** `Mending.SoDoesAComparisonFromTheSource`.

## An upgrade ignored what format 2 kept of writes into a mark

**Cause.** Format 2 kept up to 15 bytes of such a write in the superblock, to lay over the block once that was found. Later formats widen writes, and never read the field.
A copy that has every write still mends the block. If none has, those bytes were out of reach.

**Fix.** While the cell is a mark, each start puts them in `disputed`, where `status` reports them, beside the block's older version.
Laying them over it by itself would need format 2's machinery again, for a state that the upgrade's steps rule out.

**Test.** `ScrapsOfFormatTwo.AreSetAsideWhileTheirCellIsAMark`.

## A mark with no name replaces a good block

This loses nothing, and cannot be otherwise. Before a source sends a mark, `repair::Attempt` takes the block from any copy that has every write, with no need of a checksum.
So the mark goes only to a copy that may lack a write to that block. With the checksum lost too, nothing can tell whether it does, and serving its block could be a wrong answer.
It is kept in `before-marks` and reported, for the operator to judge.
