# The mapper forgot a stop that systemd had not heard

**Who found it.** The tester of the mapper's fixes, in 2 of 2 runs.

**How it showed.** The mapper learned of a restore during `systemctl daemon-reexec`. It replaced the devices, and Dovecot ran on, on the dead mounts.

**Cause.** With no answer a target counts as stopping, so no stop was ordered. Nor was a failed order repeated.

**Fix.** The order is left out only if systemd says that the target is down. It is repeated until systemd takes it, and no new device is mapped before.
At first only the process remembered it, so a mapper that restarted in that time forgot (N39). It is now stored with the owed starts, before the device goes.

**Tests.** `Mapping.AStopThatSystemdDidNotHear…`.
