# A rejoin's carry-back overwrites a database that was attached meanwhile

**How it showed.** A tester attached one withheld database while `rejoin` was carrying back another, and wrote to it. The
rejoin then laid the old source's volume over those writes. Both commands exited 0.

**Cause.** The command chose the databases once and began shard after shard. The node checked only its epoch and phase.

**Fix.** The order to begin says that its volumes must never have been attached, and the node checks that. All shards are
held before any changes, and a held volume is not attached. `attach` also no longer says that nothing is withheld while a shard is away.

**Tests.** The three `HalfCopied.IsNot…` in `src/recovery/rejoin/tests/rejoin_test.cc`. Each failed before.

**Cost.** No database that is to be carried back can be attached or read until all have crossed. To have one sooner,
interrupt `rejoin`, and run `restore --yes` and `attach`. Two new fields in the restore protocol.
