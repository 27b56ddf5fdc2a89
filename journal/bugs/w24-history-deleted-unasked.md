# W24: a reload or a switchover deleted the history unasked

**Cause.** A shorter window was an ordinary setting, and a switchover did not look.

**Fix.** A lower `window` or `size` is a removal. `switchover` needs `--yes` if the standby has any history. `promote` says that it discards it.

**Tests.** `Ending.AReloadShortensItOnlyByOrder`, which failed with the fix taken out, and `test_history_changes.py`, which failed before.

**Cost.** Scripts that switch over with a history need `--yes`.
