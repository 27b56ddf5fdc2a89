# L7: a switchover took a disk that was still mounted

**How it showed.** With a shell in a mail folder the unmount failed, and `switchover --yes` said that nothing was lost.
A file that had been closed but not synced was missing at the new source.

**Cause.** The mapper took a stopped target for an unused device. Three more ways led to the same loss: a device that
had lost its connection counted as unmapped; only nodes with clients at one look were asked; and a run that found one shard
stopped by an earlier run asked none, though the others' databases had started again.

**Fix.** The mapper sets `NBD_CFLAG_DISCONNECT_ON_CLOSE`, and opens and closes the device. The kernel then removes it only when
its last user has gone and its cache is written. One that stays is named, and the switchover refuses. `unmap` does the same.
Every source node is asked, in every run, and again once the writes have stopped. A node reads its host's devices from sysfs itself,
so a mapper that is not running hides none.

**Not chosen.** `open(O_EXCL)`, which `unmap` used, sees mounts but neither a loop device on top nor a program that has the
device open, and leaves a gap before the removal. Asking before the databases stop cannot tell which mounts will go.

**Tests.** The Dovecot test of `tests/clients/test_map.py`; `DeskOfEast.ARelease*`; `StalledSwitchover.ThatFinishesAnInterruptedOneStopsTheEnginesAgain`.

## A cancelled switchover could promote

It read `switchover-cancelled` only just before it stopped the writes, and went on if that read failed. So it missed a
cancellation during the wait for the backlog or the engines, and after a failed read every one. It now reads the key after its first
look, fails if it cannot, and compares before it stops the writes too. Reading before the first look would let a stalled run
that had nothing to do begin a later epoch.

**Tests.** `StalledSwitchover.IsCancelledWhileTheEnginesStop` and `StopsNoWritesUnlessItCouldNoticeACancellation`.
