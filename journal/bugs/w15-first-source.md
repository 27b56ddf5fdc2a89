# W15: changing `first_source` makes two sources

**How it showed.** The standby's nodes were restarted with another `first_source`, and both sites took writes.

**Cause.** In epoch 1 the file outranked the record on the node's disks.

**Fix.** A node now restarts on the group's config, which mended the usual case. One that has stored none, as after 0.1.0,
still started on its file. It now refuses a file whose `first_source` its disks or its site's record contradict.

**Test.** `test_disks_without_a_config_refuse_another_first_source` in `tests/config/test_older_files.py`. It failed before.

**Cost.** None.
