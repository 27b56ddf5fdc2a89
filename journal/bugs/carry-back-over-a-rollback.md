# A rejoin overwrote a rollback once the disk had been restored (N336)

**Found by** the tester of the operator's tools. A withheld database was rolled back at the promoted site, and its disk was then replaced and
restored from the second copy. The rejoin carried the old site's version back over it.

**Cause.** Only the owner's disk listed the volumes that a carry-back may replace. A restore guessed the list: all that the promotion had
withheld and that was still withheld. The same guess reopened a volume that had been attached, and withheld again by a restore.

**Fix.** Such a volume's life has `.kept` in it. The life reaches every copy, and a restore leaves those volumes off the list. A new field would have
had to pass through the layout, the copies' states and the restore's orders, which all carry the life already.

**Tests.** `WithheldDatabase.ThatWasRolledBack…`, and `…IsStillCarriedBack…` for the other side.

**Cost.** None. A volume that 0.3.0 rolled back has no mark, and the `restore` command of 0.3.0 does not read it.
