# W9 and W11: a standby overwrote what it found in an adopted file

**How it showed.** After a switchover, adopting a file full of mail on a node that was now a standby destroyed
16 of 16 MiB, with exit 0 (W9). A standby that started on an empty mount point wrote a new first copy over its
adopted image (W11). With checksums, that case no longer promoted pages out of order, but it still wrote.

**Cause.** Whatever a new store or a new volume found at an adopted path was taken for a seed.

**Fix.** A receiving copy lets an adopted file into its list of volumes only if it is blank, or the operator has
made `DATA_DIR/overwrite-VOLUME`. The node checks this itself, so it holds for one that missed the reload.
`reload` asks the same in its rehearsal, and so changes nothing. The service also waits for a mount at the
node's own folder.

**Tests.** `test_overwriting.py`: the tests of a standby and of a reload. They failed without the fix.

**Not chosen.** Setting the old content aside: a used device would fill the data folder and stall the group.
`reload --yes` as the word: it does not reach a node that is away, or one that starts on an empty folder.

**Cost.** A standby with adopted volumes that gets a new data folder needs one empty file for each, as does a
seed at an adopted path. Each opening of a store reads up to 16 MiB of each adopted volume. Blankness is judged
by that sample, which covers a volume of up to 16 MiB whole: a larger one with zeroes at its start and at 127
other places passes.
