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

**Left.** Two devices that agree in the whole sample cannot be told apart until the scrub reads where they differ. Until a block has been read once,
nothing says what it should hold, and Tidemark may write no label on an operator's device. So the only other answers are to serve nothing until the first
pass ends, or to lose every unread block at each restart during it. `DevicesThatAgreeInTheirSampleDoNotPassForEachOther` shows it.

**Cost.** 64 reads and two syncs for each volume that is adopted, and up to 128 reads at each start during its first pass.
