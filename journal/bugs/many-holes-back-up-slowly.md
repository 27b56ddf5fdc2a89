# A volume with many holes backed up slowly (N169)

**How it showed.** 16 MiB of data with a hole after every 4 KiB took 20 times as long to back up as on nbdkit.

**Cause.** qemu asks for the status of all that is left of a volume, with `REQ_ONE`, again for each run. The node worked out up to 1,024 runs each time, and sent the first.

**Fix.** With that flag it looks at 32 KiB, and at 64 times as much while one run fills the answer. The backup took 7.5 s, and the same commands on nbdkit 3.1 s: one run on a busy machine.

**Test.** `NbdRequest.ARequestForOneRunLooksLittleFurtherThanItGoes`.
