# R4n: a tail with a removed volume's writes needed that volume back

**Found by** the redesign's own notes.

**Cause.** A store closes a removed volume once its journal has no record of it. After a power cut, the neighbours' tails may still have some,
and the journal must take every record of a sealed tail.

**Fix.** The journal takes them, and the applier drops what no open volume holds. Observers see such a record as a note. None was answered.

**Test.** `WrongDisk.AShardGetsItsTailBackThoughItsStoreHasClosedTheVolume`.

**Not chosen.** Keeping the volume open for longer: its file may be deleted or reused by then.

**Cost.** An append for a volume that is not open is no longer a failed check. The applier looks up a volume's size for each record.
