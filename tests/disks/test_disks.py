"""Old, empty, damaged and full disks, of nodes and of etcd members."""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Iterator

import nbd
import pytest

from harness import Lab, wait_until
from manual import commands

SMALL = {"volume_size": "32MiB", "journal_size": "2MiB", "split": True}
SECTOR = 4096


def write_mail(lab: Lab, duration: str = "1s", **options: Any) -> None:
    """A load in which no write may fail, on top of any earlier one."""
    after = lab.record if lab.record.exists() else None
    done = lab.load(rate=1500, duration=duration, after=after, json=True, **options)
    report = json.loads(done.stdout)
    assert report["acknowledged"] > 0 and report["errors"] == report["disconnects"] == 0, report


@contextmanager
def steady_mail(lab: Lab) -> Iterator[None]:
    load = lab.start_load(rate=1500, duration="1h", watch_lag="west")
    wait_until(lambda: list(lab.record.glob("*")), "the load to begin")
    yield
    load.send_signal(signal.SIGINT)
    assert load.wait() == 0, lab.log("load")


def fail_over_with_everything(lab: Lab) -> None:
    lab.kill("east")
    lab.promote()
    lab.check("west", expect_all=True)


def wait_for_problem(lab: Lab, site: str, words: str) -> None:
    def named() -> bool:
        problems = lab.status(site)["problems"]
        assert any(words in problem for problem in problems), problems
        return True
    wait_until(named, f"{site} to say '{words}'")


def status_once_etcd_is_heard(lab: Lab, site: str) -> dict[str, Any]:
    """A node that has just started tells of its disk at once, but not yet of its image."""
    def heard() -> dict[str, Any]:
        status = lab.status(site)
        assert not any("etcd" in problem for problem in status["problems"]), status["problems"]
        return status
    return wait_until(heard, f"{site} to hear from its etcd")


def lose_disk(lab: Lab, node: str, disk: str) -> None:
    (lab.wipe if disk == "empty" else lab.roll_back)(node)


def flip_bits_in_journal(lab: Lab, node: str, content: bytes) -> None:
    """In its ring, where a start puts the records, and where nothing can mend them.

    Parity mends one sector, and the log has a copy of the last. So two others are spoiled.
    """
    assert len(content) >= 3 * SECTOR
    path = lab.dir / "data" / node / "shards" / "mbx000" / "journal"
    before = lab.log(node).count("epoch 1: site")  # A node says this once its stores are open.
    lab.start(node)
    # Until recovery has stored a new key, the log of syncs could still mend the ring.
    wait_until(lambda: lab.log(node).count("epoch 1: site") > before, "recovery")
    lab.stop(node)
    with open(path, "r+b") as journal:
        ring = journal.read(path.stat().st_size >> 20 << 20)
        start = (ring + ring[:32]).index(content[:32])
        for offset in (0, SECTOR):
            at = (start + offset) % len(ring)
            assert ring[at] == content[offset]
            os.pwrite(journal.fileno(), bytes([ring[at] ^ 1]), at)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_standby_that_lost_its_disk_is_not_promotable_until_it_is_rebuilt(lab, disk):
    lab.up(standby_nodes=1, **SMALL)
    write_mail(lab)
    lab.snapshot("west-0")
    write_mail(lab, "2s")
    lab.wait_until_replicated()

    lab.link("down")
    lose_disk(lab, "west-0", disk)
    lab.start("west-0")
    assert not lab.status("west")["promotable"]
    assert "cannot be promoted" in lab.promote(check=False).stderr

    # The copy takes seconds, and the east dies as soon as the status calls it complete.
    lab.link("up", bandwidth="2MB/s")
    assert lab.wait_for_status("west", state="copying")["lag_seconds"] is None
    lab.wait_for_status("west", promotable=True)
    fail_over_with_everything(lab)


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("link", ["up", "down"])
def test_source_that_lost_its_disk_serves_nothing_and_spares_the_standby(lab, disk, link):
    lab.up(**SMALL)
    write_mail(lab)
    lab.snapshot("east-0")
    write_mail(lab, "3s")
    lab.wait_until_replicated()

    lab.link(link)
    lose_disk(lab, "east-0", disk)
    for _ in range(2):  # A restart does not make it forget.
        lab.kill("east-0")
        lab.start("east-0")
        wait_for_problem(lab, "east", "old or empty")
        with pytest.raises(nbd.Error):
            lab.connect("east", "db000.log")
    lab.link("up")
    time.sleep(2)  # Time in which it could do harm.
    fail_over_with_everything(lab)


@pytest.mark.parametrize("seconds_later", [0, 2])
def test_mirrored_node_never_serves_without_a_write_that_only_neighbours_saw(lab, seconds_later):
    lab.up(hosts=3, set="replication.mirrors=on", **SMALL)
    write_mail(lab)
    lab.wait_until_replicated()

    def is_mirrored() -> bool:
        status = json.loads(lab.tidemark("status", site="east", json=True, details=True).stdout)
        return status["nodes"]["east-0"]["shards"][0]["exposure"] == ""
    wait_until(is_mirrored, "east-0 to be mirrored")
    volume = lab.connect("east", "db000.log")
    lab.link("down")
    lab.kill("east-etcd")
    lab.snapshot("east-0")
    volume.pwrite(b"mail" * 128, 16 << 20, nbd.CMD_FLAG_FUA)
    time.sleep(seconds_later)
    lab.roll_back("east-0")
    lab.start("east")

    # It gets the write back, unless it had already told them that the write was on its disk.
    def outcome() -> str:
        status = lab.status("east")
        refuses = any("old or empty" in problem for problem in status["problems"])
        return "refuses" if refuses else "serves" if status["serving"] else ""
    if wait_until(outcome, "east-0 to serve or to refuse") == "serves":
        assert lab.connect("east", "db000.log").pread(512, 16 << 20) == b"mail" * 128
        lab.link("up")
    else:
        with pytest.raises(nbd.Error):
            lab.connect("east", "db000.log")
        lab.link("up")
        wait_for_problem(lab, "east", "--trust-etcd")  # All its members have restarted.
        lab.tidemark("confirm", site="east", trust_etcd=True, yes=True)
        with pytest.raises(nbd.Error):
            lab.connect("east", "db000.log")

    # Either way, the write was confirmed and the neighbours have it.
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    assert lab.connect("west", "db000.log").pread(512, 16 << 20) == b"mail" * 128


@pytest.mark.parametrize("link", ["up", "down"])
def test_source_that_lost_its_disk_and_its_etcd_spares_the_standby(lab, link):
    lab.up(**SMALL)
    write_mail(lab)
    lab.wait_until_replicated()
    lab.link(link)
    lab.wipe("east")
    lab.start("east")
    if link == "down":
        wait_for_problem(lab, "east", "waits for the standby")
        with pytest.raises(nbd.Error):
            lab.connect("east", "db000.log")
        lab.link("up")
    wait_for_problem(lab, "east", "old or empty")
    with pytest.raises(nbd.Error):
        lab.connect("east", "db000.log")
    fail_over_with_everything(lab)


def test_source_that_only_its_operator_knows_serves_on_that_word(lab):
    lab.up(hosts=1, volume_size="32MiB")
    lab.connect("east", "db000.log").pwrite(b"mail" * 128, 0, nbd.CMD_FLAG_FUA)
    lab.link("down")
    lab.kill("east-0")
    lab.wipe("east-etcd")
    lab.start("east")
    wait_for_problem(lab, "east", "shards/mbx000/trust-this-disk")
    (lab.dir / "data" / "east-0" / "shards" / "mbx000" / "trust-this-disk").touch()
    lab.wait_for_status("east", serving=True)
    assert lab.connect("east", "db000.log").pread(512, 0) == b"mail" * 128


def test_flipped_bit_in_a_source_journal_is_neither_served_nor_shipped(lab):
    lab.up(**SMALL)
    write_mail(lab)
    lab.wait_until_replicated()
    lab.isolate_source()
    content = os.urandom(3 * SECTOR)
    volume = lab.connect("east", "db000.log")
    volume.pwrite(content, 16 << 20, nbd.CMD_FLAG_FUA)
    volume.pwrite(bytes(512), 17 << 20, nbd.CMD_FLAG_FUA)
    lab.kill("east-0")
    flip_bits_in_journal(lab, "east-0", content)

    lab.link("up")
    lab.start("east-0")
    wait_for_problem(lab, "east", "damaged")
    with pytest.raises(nbd.Error):
        lab.connect("east", "db000.log")
    lab.kill("east")
    lab.promote()
    found = lab.connect("west", "db000.log").pread(len(content), 16 << 20)
    assert found in (content, bytes(len(content)))


def test_flipped_bit_in_a_standby_journal_is_found_and_an_emptied_disk_is_rebuilt(lab):
    lab.up(standby_nodes=1, **SMALL)
    lab.kill("west-etcd")  # Nothing commits, so the records stay in the journal.
    content = os.urandom(3 * SECTOR)
    volume = lab.connect("east", "db000.log")
    journal = lab.dir / "data" / "west-0" / "shards" / "mbx000" / "journal"
    for offset, data in enumerate([content, os.urandom(len(content))]):
        volume.pwrite(data, offset * len(content), nbd.CMD_FLAG_FUA)
        wait_until(lambda: data[:32] in journal.read_bytes(), "the write to cross")
    lab.stop("west-0")
    flip_bits_in_journal(lab, "west-0", content)

    lab.start("west")
    wait_for_problem(lab, "west", "damaged")
    assert not lab.status("west")["promotable"]
    assert lab.promote(check=False).returncode != 0

    lab.wipe("west-0")
    lab.start("west-0")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    assert lab.connect("west", "db000.log").pread(len(content), 0) == content


@pytest.mark.parametrize("node", ["east-0", "west-0"])
@pytest.mark.parametrize("restart", [False, True])
def test_full_disk_is_reported_and_freeing_it_resumes_the_work(lab, node, restart):
    lab.up(standby_nodes=1, disk_size="400MiB", **SMALL)
    site = node.split("-")[0]
    with steady_mail(lab):
        lab.fill(node)
        wait_for_problem(lab, site, "the disk is full")
        if restart:
            lab.kill(node)
            lab.start(node)
            wait_for_problem(lab, site, "the disk is full")
        status = status_once_etcd_is_heard(lab, "west")
        assert status["promotable"], status
        lab.free(node)
        lab.wait_for_status("east", serving=True)
        lab.wait_for_status("west", state="streaming")
    lab.wait_until_replicated()
    fail_over_with_everything(lab)


def test_standby_with_a_full_disk_harms_no_write_and_can_be_promoted(lab):
    lab.up(standby_nodes=1, disk_size="400MiB", **SMALL)
    write_mail(lab)
    lab.wait_until_replicated()
    lab.fill("west-0")
    write_mail(lab, "4s", watch_lag="west")
    wait_for_problem(lab, "west", "the disk is full")
    lab.kill("east")
    lab.promote()
    assert json.loads(lab.check("west", json=True).stdout)["loss"]["writes"] > 0
    lab.free("west-0")
    write_mail(lab, site="west")
    lab.check("west", expect_all=True)


def test_etcd_member_with_a_lost_disk_returns_by_the_documented_commands(lab):
    lab.up(**SMALL)
    members = lab.members()
    lost = members["west-etcd-1"]
    process = Path(f"/proc/{lost['pid']}")
    settings = (process / "cmdline").read_text().rstrip("\0").split("\0")
    group = process.stat().st_gid
    others = ",".join(f"https://{members[name]['address']}:2379"
                      for name in ("west-etcd-0", "west-etcd-2"))
    script, = commands("runbook.md#replace-an-etcd-member")

    with steady_mail(lab):
        lab.kill("west-etcd-1")
        shutil.rmtree(lost["data_dir"])
        killed = lab.status("west")["committed_cut"]
        wait_until(lambda: lab.status("west")["committed_cut"] > killed + 40, "a quorum of two")
        subprocess.run(["sh", "-ec", script], check=True, env=os.environ | {
            "TLS": str(lab.dir / "tls"), "OTHERS": others, "NAME": "west-etcd-1",
            "PEER_URL": f"https://{lost['address']}:2380"})
        lab.spawn("replacement", "nsenter", f"--net=/proc/{members['west-0']['pid']}/ns/net",
                  "setpriv", f"--regid={group}", "--keep-groups", *settings,
                  "--initial-cluster-state=existing")
        wait_until(lambda: list(Path(lost["data_dir"]).glob("member/wal/*.wal")), "it to join")
        lab.kill("west-etcd-0")  # No cut commits from here on unless the replacement votes.
    lab.wait_until_replicated()
    fail_over_with_everything(lab)


@pytest.mark.parametrize("site", ["east", "west"])
def test_empty_cluster_replaces_a_lost_etcd(lab, site):
    lab.up(**SMALL)
    with steady_mail(lab):
        lab.wait_until_replicated()
        before = lab.status("west")["committed_cut"]
        lab.wipe(f"{site}-etcd")
        lab.start(f"{site}-etcd")
        lab.wait_until_replicated()
        lab.kill(f"{site}-0", f"{site}-1")
        lab.start(site)
        lab.wait_for_status("east", serving=True)
    lab.wait_until_replicated()
    assert lab.status("west")["committed_cut"] > before
    fail_over_with_everything(lab)


def test_site_promoted_without_etcd_takes_an_empty_cluster(lab):
    lab.up(**SMALL)
    write_mail(lab)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.wipe("west-etcd")
    assert "--without-etcd" in lab.promote(check=False).stderr
    lab.promote(without_etcd=True)
    write_mail(lab, site="west")
    lab.stop("west")
    (lab.dir / "data/west-0/trust-this-folder").touch()
    lab.start("west")
    lab.confirm("west")
    lab.wait_for_status("west", serving=True, epoch=2)
    lab.check("west", expect_all=True)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_second_copy_is_promoted_in_place_of_one_that_lost_its_disk(lab, disk):
    lab.up(**SMALL)
    write_mail(lab)
    lab.snapshot("west-0")
    write_mail(lab, "2s")
    lab.wait_until_replicated()
    lab.isolate_source()
    lab.wait_until_on_every_copy()
    lose_disk(lab, "west-0", disk)
    lab.start("west-0")
    assert lab.status("west")["promotable"]
    fail_over_with_everything(lab)
