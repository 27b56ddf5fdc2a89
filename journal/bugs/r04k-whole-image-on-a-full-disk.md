# R4k: on a full disk the whole image was "promotable", and could not be promoted

**Found** in the redesign's notes. `promote --image whole` began the epoch, and then waited for space.

**Cause.** Going back first sets the newest image's content aside. Status counted on that room, but nothing held it, so
even the kept cuts themselves would have taken it in the end.

**Fix.** Twice a second a standby's node grows a second reserve to what it would set aside, and up to twice that for the floor, which another
program may take too. A promotion frees it. If the reserve and the free space fall short, status says not promotable.

**Test.** `test_two_images.py::test_the_whole_image_is_promoted_on_a_full_disk`.

**Left.** If another program takes a floor that is larger than that, the site is not promotable, and says so.
After a restart the amount is estimated from the kept file's length, which is too little where new data lies
over holes. The reserve is on the data folder's disk, so it does nothing for a trimmed volume that lies on another.

**Cost.** With two images, the newest stalls earlier on a disk that fills.
