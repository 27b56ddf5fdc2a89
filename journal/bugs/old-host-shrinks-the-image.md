# A replaced host shrank a volume of the standby's image

**How it showed.** Seed 146 read two images of one committed cut from one copy. They had the same bytes, but the second was 4 KiB shorter.

**Cause.** A host was replaced and lived on. A volume then grew. When the old machine came back, it greeted the standby with its own list of volumes, and `Receiving::take_layout`
takes any list of the same epoch, before anybody has compared histories. Until the right host called again, a promotion would have cut that volume short.

**The first fix** kept the copy's list if the other had a smaller volume. A list that only lacked a later volume or restore was still taken (N186), and the promoted site then never served that volume.

**Fix.** An owner's hello says where its last runs ended. If those rule out the copy's position, the list is not taken. The old host is still greeted, and so learns that it is old.

**Not chosen.** To take every list only with the first message after the hello, as a partner's is. An owner takes the first ack for a sign that the standby has its terms, and would have let a stand-in ship past a growth.

**Test.** `OldHost.TakesNoVolumeAndNoSizeFromTheStandbysImage`, which fails with the rule taken out.
