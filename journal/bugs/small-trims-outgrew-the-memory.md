# Small trims took more memory than the sizing page allows

**Found by** the tester of the data path, on 97ac73fe, 2 of 2 times.

**How it showed.** Seven million trims of 4 KiB came while the standby committed nothing. Nodes with one shard took 700 to 940 MiB, where 640 are allowed.

**Cause.** A trim takes 48 bytes of the journal and over 100 of memory, and only bytes counted towards a full journal.

**Fix.** A journal of 256 MiB holds 524,288 records, and a larger one more in proportion. All that makes room goes by the same measure: a source takes records
out, a standby stages them, checkpoints come sooner, and writes are paced.

**Test.** `TinyRecords.*`.

**Cost.** A batch of 256 KiB has at most 512 trims, and a backlog of trims leaves the journal ten times sooner.
