# The checker and its load

## The problem

P1 says that some set of writes, closed under order, explains the image. Real engines are poor
judges of that: they miss small reorderings. A block-level checker has to allow for overwritten,
racing and unanswered writes and for clocks that differ, at 180 million writes.

## Finding the set

| Option | Outcome |
|---|---|
| Replay the record up to a guessed cut and compare | Not built. A cut is not one instant: writes in flight fall on either side. |
| The smallest set: close the visible writes downwards | Not built. A sector of zeroes does not say which trim made it, so it needs a search, and it overstates the loss. |
| The largest set: drop what a sector contradicts, and all that follows it | Chosen. It only ever removes writes, so it needs no search, and one result gives both the verdict and the least loss. |

Real-time order needs no graph: for each clock it is one number, the earliest acknowledgement among
the dropped writes. Only dependencies that the clock does not imply are kept as edges: those across
parts, and reads of writes still in flight.

Sectors name their write, so the checker keeps no map of expected content, a read can be verified
alone, and one part of a load can depend on another's write with no channel between them.

A failed write is never resent. It stays unanswered, which allows it to land at any later time; a
resend under the same id would have had two submit times.

The price of the largest set is that it is lenient where the evidence is gone. A second run can
overwrite the proof that the first lost writes, so it continues at the old cursors and notes the
loss before it starts.

## Figures

60 nbdkit processes, 800 volumes on tmpfs, 150,000 writes/s asked for, 32 idle virtual cores.

| Threads | Achieved | p99 from due | Load's CPU |
|---|---|---|---|
| 4 (one 5 s run) | 106,000/s | 5.2 s | 36 us a write |
| 6 (one 5 s run) | 143,000/s | 3.0 s | 41 us |
| 8 (three 10 s runs) | 150,000/s | 0.43, 0.50, 1.9 ms | 51 us |
| 8 (one 67 s run) | 150,000/s | 6.2 ms | 52 us |

The checker took 0.7 s for 1.5 million writes, and 5.0 s and 490 MB for 10 million. It has not been
run at 180 million.

## Wrong guesses

- One thread was meant to drive 40,000 writes/s, on the belief that making content and libnbd's
  bookkeeping would be the cost. In a profile on a busy machine, content was 6%, libnbd 13% and the
  kernel 71%, mostly in context switches and wake-ups. The default became 20,000. A client that sent
  several requests in one system call might cut that; libnbd cannot, and none was tried.
- With 36% of sectors as text, mail compressed 1.51 times, too well. 27% gives 1.45.
