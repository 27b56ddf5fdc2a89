# `promote --image whole` left a database at two moments

**Found** by the tester `core`, 2 runs of 2. A detached host returned while another was left behind. The promotion took the database's log back to the
whole cut, and left its data at the newest. By reading, the same followed if a host was detached after it had been left behind later than the first.

**Cause.** The record's partings described only the newest image. The whole image has other members, and so other databases that it lacks.

**Fix.** The whole image has partings of its own, made by the same rule from its own members. The copies keep the cuts of both lists.

**Tests.** `TwoImages.TheWholeImageHasADatabaseOfOneMoment…` (two) and two of `Images.*`. They were not run without the fix; the finder's script was.

**Cost.** A new field in the site record. A parted database's old content is kept until the whole image ends, even if its host is back.
