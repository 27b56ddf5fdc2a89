"""Open bugs in which a command hangs, or is wrongly refused."""

import os
import time

import pytest

from drills import connect, next_point, start_drill, write_and_replicate
from expected import promise, shows
from harness import BIN, Lab, wait_until
from harness.programs import words
from steps import (BLOCK, HISTORY, MAIL, MIB, comes_true, newest_point, small_lab, within,
                   without_database)


@shows("N29: one hung standby disk hangs promote --at and rollback.")
@pytest.mark.parametrize("line", ["promote --site=west", "rollback db000 --site=east"])
def test_going_back_does_without_a_hung_standby_disk(lab: Lab, line: str) -> None:
    small_lab(lab, hosts=2, disks="ext4", disk_size="1GiB", set=HISTORY)
    write_and_replicate(lab, os.urandom(MIB))
    next_point(lab)
    cut = newest_point(lab)
    write_and_replicate(lab, os.urandom(MIB))
    lab.slow("west-0", disk="hung")
    write_and_replicate(lab, os.urandom(MIB))
    time.sleep(10)
    try:
        with promise():
            within(30, lab, *line.split(), at=cut, yes=True)
    finally:
        lab.slow("west-0")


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


@shows("N47: removing any database bars every earlier snapshot from drills.")
def test_a_drill_shows_a_snapshot_from_before_a_removal(lab: Lab) -> None:
    small_lab(lab, hosts=2, databases=4)
    write_and_replicate(lab, MAIL)
    lab.tidemark("snapshot", "create", "monthly", site="west")
    without_database(lab, "db001")
    lab.tidemark("reload", site="east", yes=True)
    lab.wait_until_replicated()
    with promise():
        assert connect(start_drill(lab, snapshot="monthly")["db000.data"]).pread(BLOCK, 0) == MAIL
