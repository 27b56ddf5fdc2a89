# 0.2.0 opened an upgraded disk, and served half a rollback (N154)

**How it showed.** The manual said that an older version refuses an upgraded disk. 0.2.0 opened those of 0.2.1, and took half a rollback for a restore.
`restore --yes` and `attach --yes`, as its status advised, served 576 blocks of one moment and 1,472 of another.

**Cause.** 0.2.1 added fields that change what the rest means, but kept store format 3. Protobuf passes over fields that it does not know.

**Fix.** [The formats rose](../decisions/formats.md).

**Tests.** `tests/upgrade/test_no_way_back.py`.
