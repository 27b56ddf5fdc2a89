# L13: a restarted source said that a failover would lose all of a protected volume

**Found by** a trial as a new user, on 493d7fa. A volume had been added by `reload`, and its node restarted with the standby silent.

**Cause.** A sender that had heard nothing reported the committed cut at position zero, before the volume was whole.

**Fix.** `Primary::committed` gives no position until the standby has spoken, and keeps the last one from sender to sender. Without one, a volume that was whole when
this run began is listed in `unconfirmed_volumes`, and status says "unknown". One that became whole later is still known to be unprotected.

**Test.** `Changes.ASourceThatRestartsUnheardDoesNotKnowWhetherANewVolumeIsProtected`.
