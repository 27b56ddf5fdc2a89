"""Open bugs of disks that go back, or are slow at large jobs."""

import os
import time

from drills import write_and_replicate
from expected import check_scenario, may_show, promise, shows
from harness import Lab, run
from steps import BLOCK, MAIL, comes_true, small_lab


@shows("N59: a node that has never held room for a start, as after an upgrade, needs some on XFS.")
def test_an_upgraded_source_node_starts_on_a_full_xfs(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, disks="xfs", disk_size="320MiB")
    lab.stop("east-0")
    os.truncate(lab.dir / "data/east-0/reserve-for-start", 0)
    lab.fill("east-0")
    with promise():
        lab.start("east-0")
        assert comes_true(lambda: lab.status("east")["serving"], 5)


@shows("K35: a copy that takes an adopted file looks for the operator's word on the loop.")
def test_a_copy_takes_an_adopted_file_off_the_loop() -> None:
    check_scenario("ACopyTakesAnAdoptedFileOffTheLoop")


@may_show("N36: a superblock that shares its blocks stops its shard on a full disk.")
def test_a_shard_outlasts_a_full_disk_after_its_superblock_was_copied(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, disks="xfs", disk_size="512MiB")
    folder = lab.dir / "data/east-0"
    write_and_replicate(lab, MAIL)
    time.sleep(3)  # For a checkpoint, so that the next one needs no other new block.
    write_and_replicate(lab, os.urandom(BLOCK))
    (folder / "rest").touch()
    lab.pause("east-0")
    run("cp", "--reflink=always", folder / "shards/mbx000/superblock", folder / "copy")
    os.truncate(folder / "reserve-for-start", 0)
    lab.fill("east-0")
    # XFS has kept a few blocks back, which only a write can take.
    run("dd", "if=/dev/zero", f"of={folder}/rest", "bs=4k", "oflag=sync", check=False)
    lab.resume("east-0")
    with promise():
        assert not comes_true(lambda: "mbx000: stopped" in lab.log("east-0"), 5)
