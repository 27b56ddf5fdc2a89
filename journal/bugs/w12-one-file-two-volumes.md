# W12: two volumes shared one file

**How it showed.** `reload` accepted a volume whose path led, by a link or by name, to another volume's file.
With checksums the case no longer read wrong bytes, but the reload still passed. A file behind a loop device was
already refused.

**Cause.** Paths were compared as text, and only block devices were claimed.

**Fix.** At its start, in `reload` and in `doctor`, a node compares the device and inode of all its volumes, and
refuses a path into any shard's folder. It holds a `flock` on each adopted file, against other nodes.

**Test.** `test_folders.py`: `test_no_file_is_given_to_two_volumes` failed without the fix.

**Cost.** A node with such a config no longer starts. Devices that overlap, as a disk and its partition do, are
left to the kernel's exclusive open.

## Two loop devices on one file (K27)

**Found by** the tester of known bugs: `reload` took them for two volumes, as their device numbers differ.

**Fix.** `setup/footprint` follows loop devices and partitions down to a range of a file or disk. Two volumes of a node may not overlap, and no other loop device
that is mounted or claimed may overlap one. A first version also refused an idle one, and so kept a node down beside a leftover. Loop devices on separate parts of a file are accepted.

**Test.** `test_loop_devices_may_share_a_file_but_none_of_its_bytes`.

**Cost.** A node with such a config no longer starts. It cannot see through a loop device whose file it may not look up, nor through the device mapper.
