# A backup of one database was called full (N278)

**Found by** the tester who played an operator's week.

**How it showed.** `tidemark-backup --database db000` into the nightly folder made `TIME-full`. The manual lets all older folders go then, and with them went the other databases' only backups.

**Cause.** The name said that the files rest on no others, and the manual read it as "has everything".

**Fix.** A backup of chosen databases is named full only if it has every volume of the folder's earlier backups. Otherwise it is named incremental, and the run says why.

A first fix spared volumes that the group had removed, by searching the config's text. It missed the short form, and then ranges, which the tester of the fixes found.

Refusing a second selection in one folder would have broken such a run before a risky change, which the released help allows.

**Cost.** A folder whose selection was narrowed for good, or has lost a volume, gets no full backup any more, until it is replaced or the others' backups are deleted.

**Test.** `test_a_backup_of_some_databases_lets_no_others_backups_go`.
