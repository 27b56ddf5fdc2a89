# L17: an adopted disk with 4 KiB sectors was mapped with 512

**How it showed.** Its partitions moved, since a partition table counts in sectors.

**Cause.** The mapper knew only one size, and nothing recorded another.

**Fix.** The source notes the device's logical sector size in the volume's layout when the volume begins. The layout goes to the standby
with the stream, and back with a restore, so the size holds on any file or device later. A volume that an earlier release has served stays
at 512: it may have been partitioned, or given an XFS, through such a device.

**Not chosen.** Asking the local device at each start fails at a site that keeps the volume in a file, and is wrong at one whose
device has larger sectors than the source's. A config key would be wrong by default, and the node that signs a config cannot see other hosts' disks.
The content tells the size for GPT, but not for MBR.

**Test.** `test_an_adopted_disk_keeps_its_sectors_wherever_it_is_served`.
