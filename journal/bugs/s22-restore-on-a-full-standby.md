# S22: `restore` is refused while the standby has under four journals free

**How it showed.** A promise check's restore ended with "the disk is nearly full".

**Cause.** At that mark the standby ended every view, even one that took no space.

**Fix.** A command's view ends only once it takes as much as is left free, or takes anything while its store waits for
space. Drills and the history yield as before.

**Test.** `Lossless.NeedsNoRoomAtTheStandby`. It failed before.

**Cost.** On such a disk a view may take up to half of what was free.
