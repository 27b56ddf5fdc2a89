# A cut tore an aligned block of 4 KiB

**Found by** the promise check, on f7bc7be: 15 of 30 drills with a journal of 16 MiB and writes of 8 MiB.

**How it showed.** One block of the image held 2 KiB of one write and 2 KiB of the write before. The default journal is too large for it.

**Cause.** A write of over a quarter of the journal goes in as parts, and a cut may fall between them. A quarter of the journal's
capacity is 2 KiB short of a whole number of blocks.

**Fix.** The parts are whole blocks, so they keep whatever alignment the request has.

**Test.** `FrontendTest.AWriteThatIsTooLargeForTheJournalIsPartedBetweenBlocks` failed without the fix. The finder's script now sees 0 of 15.

**Zeroes with `NO_HOLE`** went in steps of 128 KiB from the request's offset, and so were parted inside blocks too. The steps now end on the volume's
own edges: `NbdSession.NoHoleIsPartedOnlyBetweenBlocks`.

## A cut tore a request (K25)

Blocks were whole then, but a cut still fell between the parts of a large write, of `NO_HOLE` zeroes, or of an unaligned zeroing of over 1 MiB.

**Fix.** `cut/parted_requests`: a cut inside a request waits, and moves to the request's end. The request had arrived before the cut, and nothing
else enters the journal meanwhile, so the order holds. The widener reads both edges first, and passes its three changes on through `Export::as_one`.
`NO_HOLE` zeroes the whole range in one record before it writes, so its steps change no content.

**Rejected.** Moving the cut back to the request's start, or dropping it: a journal that is smaller than the write must ship the first parts, and a
stream of such writes would leave no cut at all. Making `NO_HOLE` one change: it would hold the shard's other writes for up to 4 GiB.

**Cost.** Such a cut completes as much later as the rest of the write takes. `NO_HOLE` frees the range before it fills it.

**Tests.** `test_cuts_go_on_under_large_requests_and_tear_none`, `SwitchedGate.ACutInsideAPartedRequestWaitsAndTakesInTheRest`,
`FrontendTest.ACutInsideAnUnalignedZeroingOrAPartedWriteMovesToItsEnd`, and `NbdSession.NoHoleChangesAllOfItsContentInOneStep`, which replaces `NoHoleIsPartedOnlyBetweenBlocks`.

**What it broke at first,** as the tester of the change showed. The steps of `NO_HOLE` erased another connection's later write, so such a step is now left out
(`NbdSession.NoHoleErasesNothingThatWasWrittenAfterItShowed`). A write that waited for a full disk held every cut, so cuts no longer wait for that one
(`test_cuts_go_on_while_a_large_write_waits_for_a_full_disk`).

**A hole beside another's write (N117),** found by a reader of that change. Leaving out the whole step left up to 128 KiB unwritten. A step now ends where the other's bytes begin, and only those are left out:
`NbdSession.NoHoleLeavesNoneBesideAnothersWrite`. Past 1,024 such places, the set of ranges took in its smallest gaps, which stayed holes. It is now a bit for each sector
(`nbd/sectors`): at most 1 MiB for a request, and only once another connection writes into it. The widener writes all of a sector that is changed in part. Test: `NbdSession.NoHoleLeavesNoneBetweenThousands…`.

**What that left.** On a full disk, a cut still tore the request, and so did a stop between the parts.

## No more parts (K25)

**Cause.** A cut can neither wait for a part that waits for the disk, nor end before parts that a small journal must ship. So there must be no parts.

**Fix.** A write may take a quarter of the journal's file, and at most 32 MiB. The handshake advertises that, and a longer write gets `EINVAL` on a connection that goes on.
The NBD specification asks just that of a server with stricter sizes than the default. The three changes of an unaligned zeroing wait for room together, and take one ticket.
`cut/parted_requests` is deleted. A restore splits its own writes, as its volumes are in no cut meanwhile.

| Not chosen | Why |
|---|---|
| A quarter of the ring's capacity | It is 2 KiB short: a journal of 128 MiB would refuse 32 MiB, and one of 4 MiB nbdfuse's 1 MiB. |
| Half the journal | The backlog leaves the journal alone until it is half full, so that write could wait for the link. |
| Taking a longer write in parts, with no promise | That is the bug, for clients that do not ask. |
| `NBD_REP_ERR_BLOCK_SIZE_REQD` for clients that do not ask | It would refuse `nbd-client`, whose writes fit. |

**Cost.** With a journal under 128 MiB, clients must heed the limit. Under 4 MiB it is less than the 1 MiB that the specification recommends. The default has none.

**Tests.** `test_cuts_go_on_and_tear_no_write_that_waits_for_a_full_disk`, `test_the_smallest_journal_refuses_a_longer_write_cleanly_and_qemu_heeds_that` and
`FrontendTest.AnUnalignedZeroingWaitsForRoom…`. They replace the tests of parts that are named above. The simulator's oracle allowed a large write to be torn at any 2 KiB, and now only between records.

**A wrong guess.** At first the oracle allowed no tear at all. Seed 66 then showed a local copy with only the first record of an unanswered write. Copies and mirrors take records, not requests, so a node's death can still leave
that much of a write that was never answered. The volume then really holds it, and cuts copy the volume.

## The quarter refused too much

**How it showed.** Programs that worked on 0.2.1 got `EINVAL`: 4 MiB into a journal of 8 MiB, 1.5 MB into 2 or 4 MiB, 32 MiB into 64 MiB. libnbd programs, fio, nbdcopy, nbdfuse
and a qemu that reconnects do not ask for the limit.

**Fix.** The export still advertises a quarter, and takes three times that, whole. When such a write is the first that waits, `Primary::make_room_for_a_long_write` has the outbox take out
all that is settled, and withdraws the undecided cuts that are in the way. Mirrors pin only what they have not been sent, so they need no word. With no such write, nothing runs differently.

Three other parts judged by how full the journal is, and a long write can wait with only a quarter in use. They are now told of it: the watch for a hung or full disk, the snapshots that
give way to stopped clients, and the view of the second copies' last commit, which must be taken before the applier passes it. These three were found by reading, and have no test with a long write.

| Not chosen | Why |
|---|---|
| Taking out only the bytes that are lacking | So small a gain brings on no checkpoint, and each write would wait 2 s for one. |
| Always keeping three quarters free | Every shard would spool sooner, for writes that most never get. |
| All of the ring | A note or a repair would take the room again. Three times the maximum needs no second limit in every export, either. |
| Advertising three quarters | qemu would then send the writes that have to wait. |

**Cost.** The shard's writes wait behind a long one for an apply and a checkpoint. If the records in its way were applied before it came, that checkpoint may take up to 2 s to begin.

**Tests.** `test_writes_of_three_quarters_of_the_journal_do_not_wait_for_the_link` and `FrontendTest.OnlyAWriteThatIsLongerThanAdvertised…`. The tests of the refusal moved to the new bound.
