"""After `verify --repair`, going back does not bring the standby's damage back."""

import os

import pytest

from drills import next_point, write_and_replicate
from harness import Lab, wait_until
from steps import BLOCK, HISTORY, MIB, small_lab


def make_a_copy_differ(lab: Lab, node: str = "west-0") -> bytes:
    """Gives what was written."""
    write_and_replicate(lab, mail := os.urandom(MIB))
    for _ in range(4):  # So that no journal has that write any more.
        write_and_replicate(lab, os.urandom(MIB), volume="db000.log")
    lab.wait_until_on_every_copy()
    path = lab.volume_file(node, "mbx000", "db000.data")
    lab.stop(node)
    with path.open("r+b") as file:  # As test_verify.py's flip().
        file.write(b"rot!")
    (path.parents[1] / "trust-volume-db000.data").touch()
    lab.start(node)
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    return mail


@pytest.mark.parametrize("way", ["rollback", "promote"])
def test_going_back_after_a_repair_serves_what_was_written(lab: Lab, way: str) -> None:
    small_lab(lab, hosts=1, journal_size="1MiB", set=HISTORY)
    mail = make_a_copy_differ(lab)
    point = next_point(lab)
    repaired = lab.tidemark("verify", site="west", repair=True, yes=True)
    # The source compares a trusted copy by itself within seconds, and may have come first.
    assert "512 B were repaired" in repaired.stdout or wait_until(
        lambda: "has compared its volumes" in lab.log("east-0"), "the source's own comparison")
    file = lab.volume_file("west-0", "mbx000", "db000.data")
    wait_until(lambda: file.read_bytes()[:MIB] == mail, "the repair to reach the file")
    lab.tidemark("verify", site="west")
    write_and_replicate(lab, b"the mistake", 8 * MIB)
    if way == "rollback":
        lab.tidemark("rollback", "db000", site="east", at=point, yes=True)
    else:
        lab.promote(at=point)
    served = lab.connect("east" if way == "rollback" else "west", "db000.data").pread(BLOCK, 0)
    assert bytes(served[:8]) == mail[:8]
