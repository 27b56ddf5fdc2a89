# A spanning database could not go home

**How it showed.** In a source of two nodes, `move` brought both shards of a database onto one host. `move --home` was then refused for ever:
"shares a database: name both".

**Cause.** Shards had to move together if they shared a database, an owner and a local copy. With two nodes, all shards of one owner share the last.

**Fix.** They must share their home too. A database whose shards have different homes was made to span hosts.

**Test.** `Move.PartsASpanningDatabaseAgainThatItHadBroughtOntoOneHost`.
