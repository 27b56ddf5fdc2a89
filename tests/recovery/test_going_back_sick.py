"""Going back to a point while a disk hangs or has a bad block."""

import os

import pytest

from drills import next_point, write_and_replicate
from harness import BIN, Lab, run, wait_until
from steps import HISTORY, MAIL, MIB, small_lab


@pytest.mark.parametrize("line, site", [("promote", "west"), ("rollback db000", "east")])
def test_going_back_does_without_a_hung_standby_disk(lab: Lab, line: str, site: str) -> None:
    small_lab(lab, hosts=2, disks="ext4", disk_size="1GiB", set=HISTORY)
    good = os.urandom(MIB)
    write_and_replicate(lab, good)
    point = next_point(lab)
    write_and_replicate(lab, os.urandom(MIB))
    lab.tidemark("snapshot", "create", "kept", site="west")
    lab.slow("west-0", disk="hung")
    try:
        write_and_replicate(lab, os.urandom(MIB))
        wait_until(
            lambda: "west-0" not in lab.tidemark("snapshot", "exports", "kept", site="west").stdout,
            "the exports to turn to the other copy")
        run("timeout", "--signal=KILL", 30, BIN / "tidemark", *line.split(), site=site, at=point,
            config=lab.config, yes=True)
        assert lab.connect(site, "db000.data").pread(MIB, 0) == good
    finally:
        lab.slow("west-0")


def test_one_bad_block_costs_a_salvage_only_that_block(lab: Lab) -> None:
    small_lab(lab, hosts=2, databases=4, journal_size="1MiB", set=HISTORY)
    point, mail = next_point(lab), os.urandom(3 * MIB)
    lab.isolate_source()
    lab.connect("east", "db000.log").pwrite(2 * MAIL, 0)
    lab.connect("east", "db002.data").pwrite(mail, 0)  # Another database of that shard.
    lab.stop("east")
    with lab.volume_file("east-0", "mbx000", "db000.log").open("r+b") as file:
        file.write(b"rot!")
    lab.promote(at=point)
    lab.link("up")
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    done = lab.tidemark("salvage", site="east", out=lab.scratch, check=False)
    assert done.returncode == 1 and "bad blocks have lost writes of mbx000" in done.stderr
    kept = lab.scratch / "east-epoch-1/mbx000"
    assert (kept / "db002.data.changes").read_bytes().startswith(mail)
    assert (kept / "db000.log.extents").read_text() == "0 4096 lost\n4096 4096 data\n"
