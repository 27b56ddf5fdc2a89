"""Open bugs that lose data or give a wrong answer, on real processes."""

import nbd

from expected import shows
from harness import Lab
from test_disks import wait_for_problem

BLOCK = 4096
OLD, NEW = b"old " * 1024, b"new " * 1024


def read(lab: Lab, site: str, volume: str, offset: int = 0, length: int = BLOCK) -> bytes | None:
    """None if the site refuses."""
    try:
        return bytes(lab.connect(site, volume).pread(length, offset))
    except (KeyError, nbd.Error):
        return None


@shows("W35: `restore --yes` keeps a write that depended on a lost one.")
def test_a_restore_keeps_no_write_that_depends_on_a_lost_one(lab: Lab) -> None:
    lab.up(volume_size="32MiB", set="replication.mirrors=off")
    lab.isolate_source()
    lab.connect("east", "db000.log").pwrite(NEW, 0)
    lab.connect("east", "db001.data").pwrite(NEW, 0)
    lab.wipe("east-0")
    lab.link("up")
    lab.start("east-0")
    wait_for_problem(lab, "east", "knows of writes that it lacks")
    lab.tidemark("restore", site="east", yes=True)
    has_first, has_second = (read(lab, "east", name) == NEW for name in ("db000.log", "db001.data"))
    assert has_first or not has_second
