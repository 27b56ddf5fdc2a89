"""Open bugs in which a command hangs."""

import os
import time

import pytest

from drills import next_point, write_and_replicate
from expected import may_show, promise, shows
from harness import BIN, Lab, run, wait_until
from harness.programs import words
from steps import HISTORY, MIB, comes_true, small_lab


@shows("N45: rejoin waits for ever once its site is the source.")
def test_a_rejoin_ends_when_its_site_is_promoted(lab: Lab) -> None:
    small_lab(lab, hosts=1, volume_size="64MiB", journal_size="64MiB")
    lab.promote()
    lab.connect("west", "db000.data").pwrite(os.urandom(32 * MIB), 0)
    lab.tidemark("limit", "200kB/s", site="west")
    lab.wait_for_status("east", state="fenced")
    time.sleep(3)
    rejoin = lab.spawn("rejoin", *words(BIN / "tidemark", "rejoin", config=lab.config, site="east",
                                        yes=True))
    lab.wait_for_status("east", role="target")
    time.sleep(2)
    lab.kill("west")
    wait_until(lambda: lab.promote("east", image="before-rejoin"), "the promotion")
    with promise():
        assert comes_true(lambda: rejoin.poll() is not None, 20)


@may_show("N29: one hung standby disk holds promote --at and rollback for over 30 s.")
@pytest.mark.parametrize("line", ["promote --site=west", "rollback db000 --site=east"])
def test_going_back_does_without_a_hung_standby_disk(lab: Lab, line: str) -> None:
    small_lab(lab, hosts=2, disks="ext4", disk_size="1GiB", set=HISTORY)
    write_and_replicate(lab, os.urandom(MIB))
    point = next_point(lab)
    write_and_replicate(lab, os.urandom(MIB))
    lab.slow("west-0", disk="hung")
    try:
        write_and_replicate(lab, os.urandom(MIB))
        time.sleep(10)
        with promise():
            run("timeout", "--signal=KILL", 30, BIN / "tidemark", *line.split(), at=point,
                config=lab.config, yes=True)
    finally:
        lab.slow("west-0")
