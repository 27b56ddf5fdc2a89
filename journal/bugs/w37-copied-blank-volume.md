# W37: a blank volume in a copied folder of 0.1.0 counted as lost

**Found by** a tester, on 762c9ac. With every folder copied at the upgrade, a volume that was never written read as an error in both sites.

**Cause.** A blank file with another identity was taken for an emptied one, and 0.1.0 has no checksums to say better.

**Fix.** A blank file of full size is no loss in a store of 0.1.0 whose own volumes are all there, and all have a new identity.
A file that is missing, short, or the only new one is lost as before.

**Tests.** `test_a_blank_volume_is_read_from_folders_that_were_copied_at_the_upgrade` failed on 637f221.
`FirstFormat.ABlankFileIsLostUnlessTheWholeFolderWasCopied`.

**Cost.** If someone replaces every file of a shard with a blank one of full size just at the upgrade, that passes for a copy.
Nothing on the disk tells the two apart.
