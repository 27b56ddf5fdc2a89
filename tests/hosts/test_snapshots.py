"""A source site, or its etcd, goes back to a snapshot."""

import shutil
import time

import nbd
import pytest

from harness import Lab, wait_until
from disks.test_disks import wait_for_problem
from hosts.test_takeover import east_shards, stood_in_for

NEW = b"new " * 128
LATER = b"late" * 128


def read(lab: Lab, site: str, volume: str = "db000.log") -> bytes:
    return bytes(lab.connect(site, volume).pread(512, 0))


def revert_the_source(lab: Lab, link: str) -> None:
    lab.up(hosts=2, volume_size="32MiB")
    lab.snapshot("east")
    for volume in ("db000.log", "db001.log"):
        lab.connect("east", volume).pwrite(NEW, 0)
    lab.wait_until_replicated()
    lab.link(link)
    lab.roll_back("east")
    lab.start("east")


def test_a_reverted_site_answers_nothing_with_the_link_up(lab):
    revert_the_source(lab, "up")
    wait_for_problem(lab, "east", "the standby knows of writes that it lacks")
    with pytest.raises(nbd.Error):
        lab.connect("east", "db000.log")
    assert [shard["phase"] for shard in east_shards(lab)].count("SERVING") == 0
    lab.kill("east")
    lab.promote()
    assert read(lab, "west") == NEW


def test_what_a_reverted_site_answers_with_the_link_down_is_kept(lab):
    revert_the_source(lab, "down")
    lab.confirm("east")
    lab.wait_for_status("east", serving=True)
    lab.connect("east", "db000.log").pwrite(LATER, 4096)
    lab.link("up")
    wait_for_problem(lab, "east", "the standby knows of writes that it lacks")
    refused = lab.tidemark("restore", site="east", check=False)
    assert refused.returncode != 0 and "add --yes" in refused.stderr
    lab.promote()
    assert read(lab, "west") == NEW
    saved = lab.dir / "salvaged"
    said = lab.tidemark("salvage", site="east", out=saved, check=False)
    assert said.returncode == 1 and "old or empty" in said.stderr
    assert LATER in (saved / "east-epoch-1/mbx000.lost-disk/db000.log.changes").read_bytes()


def test_an_empty_disk_is_not_new_though_etcd_is_empty_and_the_standby_holds_nothing(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    lab.connect("east", "db000.log").pwrite(NEW, 0)
    lab.kill("east", "west-0")
    shutil.rmtree(lab.dir / "data" / "west-0" / "shards")
    lab.snapshot("east-0")
    lab.wipe("east")
    lab.start("east", "west-0")
    wait_for_problem(lab, "east", "the standby knows of writes that it lacks")
    lab.roll_back("east-0")
    lab.start("east-0")
    # Nobody is left who can tell this disk from an older one.
    wait_for_problem(lab, "east", "the standby has committed a cut of it")
    (lab.dir / "data/east-0/shards/mbx000/trust-this-disk").touch()
    lab.wait_for_status("east", serving=True)
    assert read(lab, "east") == NEW


def test_one_restore_keeps_an_old_disk_of_which_the_standby_has_no_image(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    lab.kill("west-0")
    shutil.rmtree(lab.dir / "data" / "west-0" / "shards")
    lab.connect("east", "db000.log").pwrite(NEW, 0)
    lab.snapshot("east-0")
    lab.connect("east", "db000.log").pwrite(LATER, 0)
    lab.command("stop", "east-0")
    lab.roll_back("east-0")
    lab.start("east-0", "west-0")
    wait_for_problem(lab, "east", "knows of writes that it lacks")

    def has_plan():
        refused = lab.tidemark("restore", site="east", check=False)
        assert refused.returncode == 1 and "add --yes" in refused.stderr, refused.stderr
        return True
    wait_until(has_plan, "the plan")
    lab.tidemark("restore", site="east", yes=True)
    assert "db000.log" not in lab.exports("east")
    lab.tidemark("attach", site="east", yes=True)
    assert read(lab, "east") == NEW
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    assert read(lab, "west") == NEW


def test_a_seal_from_a_snapshot_of_etcd_lets_no_cut_pass(lab):
    lab.up(hosts=3, volume_size="32MiB")
    lab.stop("east-0")
    wait_until(lambda: stood_in_for(lab), "a stand-in")
    lab.snapshot("east-etcd")
    lab.link("down")
    lab.start("east-0")
    lab.wait_for_status("east", serving=True)
    lab.connect("east", "db000.log").pwrite(NEW, 0)
    written_at = time.monotonic()
    lab.kill("east")
    lab.roll_back("east-etcd")
    lab.link("up")
    lab.start("east-etcd", "east-1", "east-2")
    wait_for_problem(lab, "east", "etcd has gone backwards")
    since_the_write = time.monotonic() - written_at
    assert lab.status("west")["lag_seconds"] >= since_the_write
    lab.start("east-0")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    assert read(lab, "west") == NEW
