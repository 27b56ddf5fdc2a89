# W34: volumes that swapped content before their first pass were served

**Found** by reading 0.1.0. Checksums ended it only once the first pass was over, which can take hours.

**Cause.** Until then nothing was known of a volume's content, and a device with no serial number has nothing else.

**Fix.** When a volume is adopted, 64 blocks spread over it get checksums, durably, before it is served. Each start during
the first pass compares them. A device with no serial number that differs is refused. In a file that is known to be the
volume's own, the blocks with no checksum yet count as lost, and come from another copy.

**What failed.** The first try left the sample to the first checkpoint, so a stop in the first 2 s lost it. Sampling
holes too took 1.3 MB of checksum pages for a sparse volume. The sample also ignored writes that a crash had met, so a
blank device with no serial number could be refused after its first write; it now leaves out the blocks that intents name.

**Tests.** `DevicesWithNoSerialNumber.*` and `ReadErrors.OtherContentInAFileWithNoChecksumsYetIsNotServed`.

**Cost.** 64 reads and two syncs for each volume that is adopted, and up to 128 reads at each start during its first pass.

## Devices that agree in the sample

**Fix.** During its first pass, a device with no serial number is compared with each other such device of its size in any shard of the node, at the sample and
the last written block. Unless its checksums fit it strictly better, it is refused until the operator vouches. That also ends swaps of devices that differed in a minority of the
sample, which passed as damage. A twin that is absent counts as agreeing wherever nothing was written. The boot's id and the kernel's `diskseq` show that a device
has stayed attached, so a restart of the node or a promotion asks nothing.

**Tests.** `Twins.*`, on the simulated disk, and `DeviceIdentity.AnAttachmentIsOneDeviceForAsLongAsItStays`, on a made-up sysfs.

**Cost.** Availability: a reboot during the first pass stops a shard with such twins, as blank disks are, until the operator vouches. That begins their pass again.

**Sound devices were refused**, as the tester `break1` found on 63bed32, in 2 of 2 runs each.

- *At an upgrade from f0cbeae*, with the devices attached throughout. That build wrote no note of the attachment, and no note counted as a new attachment. Now every such
  device gets a note, if only an empty one, and one with none is refused only if its twin fits strictly better. `Twins.NeedNoWordAtAnUpgradeButAreDoubtedFromThenOn` failed without that.
  The price: twins that agree in the sample and swap during that one upgrade pass, as they did in f0cbeae.
- *After a crash under load and a reboot*, though the devices held different data: the blocks that differed were those that intents named, which do not count. This stays, as a cost.
  Counting such a block where it still fits was not tried, since it is unsafe by reasoning: if both volumes had the same header and one has just rewritten it, that one's old checksum fits only the
  other's device, and so would vouch for a swap.

## A near copy that is no volume (L15)

Comparing with the node's other devices could not see one that is no volume. After a reboot the kernel says nothing of either, and Tidemark may write no label on an operator's device.

**Fix.** Without evidence, it waits: during its first pass, a device with no serial number is taken only if it has stayed attached, or on the operator's word. The comparison with twins is deleted.

**Test.** `Twins.OneThatIsNoVolumeIsRefused`, which was a known bug.

**Not chosen.** Adopting only devices with a serial number: many virtual disks have none, and they are safe once the pass has ended.

**Cost.** A reboot during the first pass stops such a device's shard until the operator vouches.
