# A refused config came back at a restart, on a node that had stored none before

**Found by** `OvertakenReload.ThatWasStoredTooLateDoesNotComeBackWithARestart`, once another change had moved its events. Its node then had yet to store the group's first config.

**Cause.** A node that finds, after storing a config, that a promotion has overtaken it stores its earlier one again. One that had none left the refused one on its disk.

**Fix.** It removes the file.
