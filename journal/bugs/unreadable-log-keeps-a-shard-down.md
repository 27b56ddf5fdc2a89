# One unreadable sector in a log that was not needed kept a shard down

**Who found it.** The tester of the data path, on 0.2.0.

**How it showed.** After a clean stop, the first sector of the backlog's `changes`, or of a file of intents, could not be read. Every start failed.
With garbage in that sector the shard served.

**Cause.** Both readers passed the read error up, and nothing ever wrote the sector.

**Fix.** A change log with such a sector is replaced by an empty one, and the sites are compared. It is never taken for a torn tail, since the
header's synced length may be stale. An unreadable frame of intents counts as bad, and is written over.

**Not chosen.** Doing that for intents in every case. While staging or a write to part of a block waits, the frame may alone say what the block
should hold, and a read error that passes would lose it. The start is then refused, and says that deleting the file goes on without it.

**Cost.** A read error that outlasts three tries costs a comparison.

**Tests.** `Unreadable.ALogWithABadSectorGivesWayToAnEmptyChain`, `ReadErrors.IntentsThatNothingNeedsMayStayUnreadable` and
`ThoseOfAPartialWriteAreNotGivenUpUnasked`.
