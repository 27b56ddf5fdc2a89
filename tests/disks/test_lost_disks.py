"""A disk that was judged old or empty serves in no later role."""

import tomllib

import nbd
import pytest

from harness import Lab, wait_until
from steps import MAIL, comes_true, edit, small_lab
from disks.test_disks import wait_for_problem
from hosts.test_snapshots import LATER, NEW, read


def assert_exports_nothing(lab: Lab, site: str) -> None:
    lab.wait_for_status(site, state="fenced")
    with pytest.raises(nbd.Error):
        lab.connect(site, "db000.log@stale")
    wait_for_problem(lab, site, "old or empty")


def promote_and_lose_a_disk(lab: Lab) -> None:
    """West-0 has db000.log. Both nodes have a snapshot from just after the promotion."""
    lab.up(volume_size="16MiB")
    lab.connect("east", "db000.log").pwrite(NEW, 0)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    lab.snapshot("west-0", "west-1")
    lab.wipe("west-0")
    lab.start("west-0")
    wait_for_problem(lab, "west", "old or empty")


@pytest.mark.parametrize("fault", ["roll_back", "wipe"])
@pytest.mark.parametrize("is_judged_before", [True, False])
def test_a_fenced_site_does_not_export_it(lab, fault, is_judged_before):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    lab.snapshot("east-0")
    lab.connect("east", "db000.log").pwrite(NEW, 0)
    lab.wait_until_replicated()
    lab.stop("east-0")
    getattr(lab, fault)("east-0")
    if is_judged_before:
        lab.start("east-0")
        wait_for_problem(lab, "east", "old or empty")
    lab.promote()
    lab.start("east-0")
    if fault == "wipe" and not is_judged_before:  # It may hear of the promotion before all else.
        lab.wait_for_status("east", epoch=2)
        with pytest.raises(nbd.Error):
            lab.connect("east", "db000.log@stale")
        return
    assert_exports_nothing(lab, "east")
    lab.kill("east-0")
    lab.start("east-0")
    assert_exports_nothing(lab, "east")


def test_a_salvage_names_it_and_fails_until_the_right_disk_is_back(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    lab.connect("east", "db000.log").pwrite(NEW, 0)
    lab.isolate_source()
    lab.connect("east", "db000.log").pwrite(LATER, 0)
    lab.stop("east-0")
    lab.snapshot("east-0")
    lab.wipe("east-0")
    lab.link("up")
    lab.start("east-0")
    wait_for_problem(lab, "east", "old or empty")
    lab.promote()
    assert_exports_nothing(lab, "east")
    refused = lab.tidemark("salvage", site="east", out=lab.scratch, check=False)
    assert refused.returncode == 1 and "old or empty" in refused.stderr
    saved = lab.scratch / "east-epoch-1"
    assert (saved / "mbx000.lost-disk").is_dir() and not (saved / "mbx000").exists()

    lab.roll_back("east-0")
    lab.start("east-0")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("salvage", site="east", out=lab.scratch)
    assert (saved / "mbx000/db000.log.changes").read_bytes().startswith(LATER)


def test_backups_from_before_a_restore_change_neither_site(lab):
    promote_and_lose_a_disk(lab)
    lab.promote(without_node="west-0", without_standby=True)
    lab.connect("west", "db000.log").pwrite(LATER, 0)
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("rejoin", site="east", yes=True)
    lab.wait_until_replicated("east")

    lab.roll_back("west-0", "west-1")
    lab.start("west-0", "west-1")
    wait_for_problem(lab, "west", "old or empty")
    lab.promote("east", image="whole")
    assert read(lab, "east") == LATER
    assert_exports_nothing(lab, "west")


def test_a_promotion_without_a_node_restores_its_detached_shards(lab):
    promote_and_lose_a_disk(lab)
    lab.tidemark("detach", "mbx000", site="west", yes=True)
    lab.promote(without_node="west-0", without_standby=True)
    assert read(lab, "west") == NEW


def test_a_note_beside_the_socket_tells_an_old_disk_that_nobody_else_can(lab: Lab) -> None:
    small_lab(lab, hosts=1, no_start=True)
    socket = tomllib.loads(lab.config.read_text())["nodes"]["east-0"]["nbd_socket"]
    edit(lab, socket, str(lab.dir / "nbd"))
    lab.start("all")
    lab.wait_until_replicated()
    volume = lab.connect("east", "db000.data")
    lab.isolate_source()
    lab.stop("east-etcd")
    wait_until(lambda: "tidemark confirm" in str(lab.status("east")["problems"]), "the wait")
    lab.tidemark("confirm", site="east", yes=True)
    lab.snapshot("east-0")
    note = lab.dir / "nbd.mbx000.reached"
    before = note.read_bytes()
    volume.pwrite(MAIL, 0)
    wait_until(lambda: note.read_bytes() != before, "the note")
    lab.roll_back("east-0")
    lab.link("up")
    lab.start("east")
    wait_until(lambda: "its disk is old" in str(lab.status("east")["problems"]), "the doubt")
    assert not comes_true(lambda: lab.status("east")["serving"], 3)
    (lab.dir / "data/east-0/shards/mbx000/trust-this-disk").touch()
    lab.wait_for_status("east", serving=True)
    lab.kill("east-0")
    lab.start("east-0")
    lab.wait_for_status("east", serving=True)
