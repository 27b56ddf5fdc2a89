"""Salvage, rejoin and switchover, on real processes."""

import json
import random
import shutil
import time

import nbd
import pytest

from harness import BIN, Lab, run


def wire_bytes(lab: Lab, site: str) -> int:
    status = json.loads(lab.tidemark("status", site=site, json=True, details=True).stdout)
    return sum(int(shard["wire_bytes"])
               for node in status["nodes"].values() for shard in node["shards"])


def depose_east(lab: Lab) -> None:
    lab.kill("east")
    lab.promote()
    lab.link("up")
    lab.start("east")
    lab.wait_for_status("east", state="fenced")


def test_salvage_exports_what_never_committed_and_the_last_image_can_be_read(lab):
    lab.up(volume_size="16MiB")
    client = lab.connect("east", "db000.log")
    client.pwrite(b"committed", 0)
    lab.wait_until_replicated()
    lab.link("down")
    client.pwrite(b"lost mail", 1 << 20, nbd.CMD_FLAG_FUA)
    client.zero(4, 0, nbd.CMD_FLAG_FUA)
    assert lab.tidemark("salvage", site="east", out=lab.scratch, check=False).returncode != 0
    depose_east(lab)

    assert lab.connect("west", "db000.log").pread(9, 1 << 20) == bytes(9)
    old = lab.connect("east", "db000.log")
    assert old.is_read_only() and old.pread(9, 1 << 20) == b"lost mail"
    for _ in range(2):
        lab.tidemark("salvage", site="east", out=lab.scratch)
    folder = lab.scratch / "east-epoch-1" / "mbx000"
    changes = (folder / "db000.log.changes").read_bytes()
    assert changes[1 << 20:][:9] == b"lost mail" and changes[:4] == bytes(4)
    assert f"{1 << 20} 9 data" in (folder / "db000.log.extents").read_text()


def test_salvage_compares_with_the_promoted_site_if_the_backlog_is_lost(lab):
    lab.up(volume_size="16MiB", journal_size="1MiB")
    client = lab.connect("east", "db000.log")
    lab.wait_until_replicated()
    lab.link("down")
    client.pwrite(b"lost mail", 1 << 20, nbd.CMD_FLAG_FUA)
    for _ in range(32):  # The journal wraps.
        client.pwrite(b"x" * (128 << 10), 8 << 20, nbd.CMD_FLAG_FUA)
    lab.kill("east-0")
    shutil.rmtree(lab.volume_file("east-0", "mbx000", "db000.log").parents[1] / "backlog")
    depose_east(lab)
    lab.wait_for_status("east", state="fenced", problems=[])

    lab.kill("west-0")
    refused = lab.tidemark("salvage", site="east", out=lab.scratch, check=False)
    assert refused.returncode == 1 and "mbx000" in refused.stderr
    lab.start("west-0")
    lab.wait_for_status("west", serving=True)
    assert "mbx000: its backlog" in lab.tidemark("salvage", site="east", out=lab.scratch).stderr
    changes = (lab.scratch / "east-epoch-1" / "mbx000" / "db000.log.changes").read_bytes()
    assert changes[1 << 20:][:9] == b"lost mail"


def test_salvage_exports_committed_writes_that_old_standby_disks_gave_up(lab):
    lab.up(volume_size="16MiB", journal_size="1MiB")
    client = lab.connect("east", "db000.log")
    lab.wait_until_replicated()
    lab.stop("west")
    lab.snapshot("west")
    lab.start("west")
    client.pwrite(b"lost mail", 1 << 20, nbd.CMD_FLAG_FUA)
    for _ in range(32):  # The journal wraps, and every write is committed.
        client.pwrite(b"x" * (128 << 10), 8 << 20, nbd.CMD_FLAG_FUA)
        lab.wait_until_replicated()
    lab.link("down")
    lab.roll_back("west")
    lab.start("west")
    lab.wait_for_status("west", promotable=True)
    depose_east(lab)
    assert lab.connect("west", "db000.log").pread(9, 1 << 20) == bytes(9)

    lab.tidemark("salvage", site="east", out=lab.scratch)
    changes = (lab.scratch / "east-epoch-1" / "mbx000" / "db000.log.changes").read_bytes()
    assert changes[1 << 20:][:9] == b"lost mail"

    lab.tidemark("rejoin", site="east", yes=True)
    lab.tidemark("switchover", site="east")
    assert lab.connect("east", "db000.log").pread(9, 1 << 20) == bytes(9)


def test_salvage_exports_a_shard_that_the_promoted_cut_left_out(lab):
    lab.up(volume_size="16MiB", set=["replication.mirrors=off"])
    lab.wait_until_replicated()
    lab.kill("east-0")
    lab.tidemark("detach", site="east", yes=True)
    lab.wait_until_replicated()
    lab.link("down")
    lab.start("east-0")
    lab.wait_for_status("east", serving=True)
    lab.connect("east", "db000.log").pwrite(b"lost mail", 1 << 20, nbd.CMD_FLAG_FUA)
    depose_east(lab)
    lab.wait_for_status("east", state="fenced", problems=[])
    lab.tidemark("salvage", site="east", out=lab.scratch)
    changes = (lab.scratch / "east-epoch-1" / "mbx000" / "db000.log.changes").read_bytes()
    assert changes[1 << 20:][:9] == b"lost mail"


@pytest.mark.parametrize("journal_size", ["1MiB", "64MiB"])
def test_rejoin_sends_only_what_either_site_changed(lab, journal_size):
    lab.up(journal_size=journal_size, split=True)
    fresh = {"content": "encrypted", "no_overwrite": True, "json": True}
    lab.load(rate="8MB/s", duration="3s", **fresh)
    lab.wait_until_replicated()
    lab.link("down")
    changed = json.loads(lab.load(after=lab.record, rate="2MB/s", duration="2s", **fresh).stdout)
    depose_east(lab)
    more = json.loads(lab.load("west", after=lab.record, rate="2MB/s", duration="2s",
                               **fresh).stdout)

    refused = lab.tidemark("rejoin", site="east", check=False)
    assert refused.returncode != 0 and "salvage" in refused.stdout
    assert lab.status("east")["role"] == "deposed"
    lab.tidemark("rejoin", site="east", yes=True)
    lab.wait_until_replicated("east")
    assert wire_bytes(lab, "west") <= 1.2 * (changed["bytes"] + more["bytes"])
    lab.kill("west")
    lab.promote("east")
    lab.check("east", expect_all=True)


def test_switchover_under_load_loses_nothing_however_it_is_interrupted(lab):
    lab.up(split=True)
    moments = random.Random(7)
    lab.load(rate=200, duration="100ms")
    for old, new in [("east", "west"), ("west", "east")] * 2:
        load = lab.start_load(old, after=lab.record, rate=500, duration="600s")
        time.sleep(1)
        interrupted = lab.spawn("switchover", BIN / "tidemark", "switchover", "--config",
                                lab.config, "--site", new)
        time.sleep(moments.uniform(0, 0.5))
        interrupted.kill()
        lab.tidemark("switchover", site=new)
        load.terminate()
        assert load.wait() == 0
        lab.check(new, expect_all=True)
        lab.wait_for_status(old, role="target", promotable=True)


def test_switchover_needs_both_sites_and_changes_nothing_without_them(lab):
    lab.up()
    lab.kill("east-1")
    refused = lab.tidemark("switchover", site="west", check=False)
    assert refused.returncode != 0 and "east-1" in refused.stderr
    lab.connect("east", "db000.log").pwrite(b"still the source", 0)
    assert lab.status("west")["role"] == "target"


def test_the_benchmark_of_operations_checks_every_step(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    report = json.loads(run(BIN / "tidemark-lab", "bench", "operations", json=True, hosts=2,
                            databases=2, standby_nodes=2, rate=200, duration="1500ms").stdout)
    assert report["image"]["verdict"] == "passed"
    assert report["failback"]["salvaged_bytes"] >= report["failback"]["lost_bytes"] > 0
    assert report["past"]["salvaged_bytes"] > 0
