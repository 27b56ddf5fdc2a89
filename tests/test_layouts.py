"""Volumes that are added, or that lie in two shards."""

import os

from harness import Lab, wait_until
from steps import LOCAL_COPIES, comes_true, small_lab
from test_folders import SIZE, adopt


def test_a_local_copy_need_not_wait_for_the_link(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    lab.tidemark("limit", "100kB/s", site="east")
    (lab.scratch / "archive").write_bytes(archive := os.urandom(SIZE))
    adopt(lab, "mbx000", "archive", "east-0", lab.scratch / "archive")
    lab.tidemark("reload", site="east")
    copy = lab.volume_file("east-1", "mbx000", "archive")
    wait_until(copy.exists, "the local copy's file")
    assert comes_true(lambda: copy.read_bytes()[:SIZE // 2] == archive[:SIZE // 2], 10)
