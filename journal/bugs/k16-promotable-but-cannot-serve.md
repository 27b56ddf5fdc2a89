# K16: "promotable", and then it cannot serve

**How it showed.** Status said promotable, and `promote` failed: on a full disk, with etcd killed by that disk, under
etcd's space alarm, and with expired certificates.

**Cause.** A promotion needed free blocks, and nodes could fill etcd's disk. Open connections and plain reads hid the
other two.

**Fix.** Nodes keep [a floor of free space and a reserve](../decisions/promotable.md), ask each etcd member for its status, and
watch their certificates' dates.

**Test.** `test_promotable.py`, with a test for each. A full disk while there are two images has [a file of its own](r04k-whole-image-on-a-full-disk.md).
