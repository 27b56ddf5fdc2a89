# K2: an old, blank or deleted volume file passes as current

**How it showed.** A volume's file went back or was blank beside a current journal, and both sites served it. A file
that was deleted under a running standby went unnoticed.

**Cause.** Only the journal's position said whether a disk was current.

**Fix.** The checksums form a [tree whose root is in the superblock](../decisions/checksums.md#where-they-lie), so a file cannot
go back unseen, even with its checksums. Its blocks are mended. A file that is deleted while open is put back.

**Test.** `test_checksums.py`; `test_mending.py::test_a_swapped_volume_is_rebuilt_and_never_served`. Volumes that have
no checksums yet have [a file of their own](w34-swapped-content.md).
