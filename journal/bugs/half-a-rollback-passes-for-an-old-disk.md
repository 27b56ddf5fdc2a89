# N200: after half a rollback, `rejoin` called a sound disk old

**How it showed.** The source was lost amid a rollback. `rejoin` then exited 1 with "its disk on east-0 is old", and the `attach` that it advised refuses a half rolled back database. The group stayed unprotected.

**Cause.** `carry_back.cc` took any problem of a fenced shard for an old disk, and such a shard had since learnt to say that it is half rolled back.

**Fix.** The status has a field for an old disk.
