# A client of an ended drill reconnected to the next one

**Found by** the tester of clients (clients-2), on 637f221, 2 of 2 times.

**How it showed.** With the link down, two drills have one cut. qemu wrote to the first, its node restarted, and a second was started.
qemu reconnected by itself, and read the content from before its write, with no error.

**Cause.** The export's name held only the cut.

**Fix.** The name is `drill-CUT.ID/VOLUME` if this copy saw a drill of that cut written to, or if the cut is no later than the first commit
that it stored since it was opened. Otherwise it stays `drill-CUT/VOLUME`, as 0.1.0 documented. The id is the wall clock in microseconds.
A record on disk would give fewer ids, but a wiped or old disk would forget it.

**Test.** `Drill.NoLaterOneTakesTheClientsOfOneThatWasWrittenTo`.

**Cost.** A script that builds the name fails at a cut from before a restart. An older `tidemark` prints the plain name there, which is refused.

**On the other node.** Each copy knows only its own drills, so a client whose address moved to the shard's other node could reach a later one. Now only the
home gives plain names: `Drill.OneOnTheOtherCopyDoesNotTakeThoseClientsEither`. A script that builds the name fails while the home is down.
