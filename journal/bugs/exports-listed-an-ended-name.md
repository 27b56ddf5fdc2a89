# `exports` listed a name that a restore had ended (K64)

**Who found it.** It was [left open](reload-leaves-a-copy-behind.md) as a trade, and the audit of the open bugs challenged that.

**How it showed.** After a lossy restore, with the owner and the source's etcd silent, `exports` printed the old name from a standby copy that had missed the restore, and exited with 0.

**Cause.** Only etcd knows which names a restore has ended, and its silence passed for "none".

**Fix.** Without etcd the standby is no witness. The shard is left out, and the command exits with 1, as it already did when the standby was silent.

**Cost.** While a site boots, `exports` fails for a shard until its owner or etcd answers. Nothing serves that shard then.

**What is left.** An etcd that has been emptied or put back since the restore lacks the names too. To doubt it after every break would fail `exports` for as long as
a host stays dead after a power cut. The old name opens nothing, and its refusal gives the new one.

**Test.** `test_exports_takes_no_name_from_a_standby_that_has_missed_a_restore`.
