# K14: a new volume shows a removed one's mail

**How it showed.** A volume was removed, and one that was added under its name had its content.

**Cause.** The old file stayed in place, and the new volume took it.

**Fix.** The config [stamps each volume's birth](../decisions/mending.md#a-removed-volumes-name), and the store sets the old file
aside when the stamp rises.

**Test.** `test_members.py::test_a_volume_under_a_removed_ones_name_is_blank`;
`test_released.py::test_a_volume_that_it_removed_does_not_come_back_under_its_name`.
