"""Salvage, rejoin and switchover, on real processes."""

import json
import math
import os
import random
import shutil
import time

import nbd
import pytest

from harness import BIN, Lab, run, wait_until

MIB = 1 << 20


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
    old = lab.connect("east", "db000.log@stale")
    assert old.is_read_only() and old.pread(9, 1 << 20) == b"lost mail"
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(lab.exports("east")["db000.log@stale"].replace("@stale", ""))
    for _ in range(2):
        lab.tidemark("salvage", site="east", out=lab.scratch)
    folder = lab.scratch / "east-epoch-1" / "mbx000"
    changes = (folder / "db000.log.changes").read_bytes()
    assert changes[1 << 20:][:9] == b"lost mail" and changes[:4] == bytes(4)
    assert f"{1 << 20} 512 data" in (folder / "db000.log.extents").read_text()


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
    lab.tidemark("switchover", site="east", yes=True)
    assert lab.connect("east", "db000.log").pread(9, 1 << 20) == bytes(9)


def test_salvage_exports_a_shard_that_the_promoted_cut_left_out(lab):
    lab.up(volume_size="16MiB", set=["replication.mirrors=off"])
    lab.wait_until_replicated()
    lab.kill("east-0")
    lab.tidemark("detach", site="east", yes=True)
    lab.wait_until_replicated()
    lab.link("down")
    lab.start("east-0")
    wait_until(lambda: run("nbdinfo", lab.exports("east")["db000.log"]), "the detached shard")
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
    ended = time.monotonic()
    lab.wait_until_replicated()
    # known_bugs/test_open_rejoin.py has a link that fails before this.
    wait_until(lambda: time.monotonic() - ended > (lab.status("east")["lag_seconds"] or math.inf),
               "the source to hear of that commit")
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


def set_aside(lab: Lab, node: str, epoch: int, volume: str) -> bytes:
    folder = lab.dir / "data" / node / "shards" / "mbx000" / "salvage" / f"epoch-{epoch}"
    return (folder / f"{volume}.changes").read_bytes()


def test_rejoin_sets_aside_by_itself_and_keeps_the_old_image_until_it_commits(lab):
    lab.up(volume_size="16MiB", journal_size="1MiB")
    easts, wests = os.urandom(16 * MIB), os.urandom(16 * MIB)
    lab.wait_until_replicated()
    lab.link("down")
    lab.connect("east", "db000.data").pwrite(easts, 0)
    depose_east(lab)
    lab.connect("west", "db000.data").pwrite(wests, 0)
    lab.tidemark("limit", "1MB/s", site="west")
    lab.tidemark("rejoin", site="east", yes=True, no_wait=True)

    def staged_bytes() -> int:
        nodes = json.loads(lab.tidemark("status", site="east", json=True, details=True).stdout)
        return int(nodes["nodes"]["east-0"]["shards"][0]["staged_bytes"])
    wait_until(lambda: staged_bytes() > 2 * MIB, "the rejoin to be under way")
    assert set_aside(lab, "east-0", 1, "db000.data") == easts
    assert "still answers" in lab.promote("east", image="before-rejoin", check=False).stderr
    lab.kill("west")
    assert "--image before-rejoin" in lab.promote("east", check=False).stderr
    assert "a lag of about" in lab.promote("east", image="before-rejoin").stdout
    assert lab.connect("east", "db000.data").pread(16 * MIB, 0) == easts

    lab.start("west")
    lab.wait_for_status("west", state="fenced")
    lab.tidemark("rejoin", site="west", yes=True)
    wait_until(lambda: lab.volume_file("west-0", "mbx000", "db000.data").read_bytes() == easts,
               "west to apply the rejoin")
    assert set_aside(lab, "west-0", 2, "db000.data") == wests


def test_the_image_from_before_a_rejoin_needs_no_shard_that_was_added_since(lab):
    lab.up(volume_size="16MiB")
    lab.connect("east", "db000.data").pwrite(b"east", 0)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    lab.config.write_text(lab.config.read_text() + """
[shards.later]
home = { east = "east-0", west = "west-0" }
volumes = [{ name = "box", size = "4MiB" }]
""")
    lab.tidemark("reload", site="west")
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    wait_until(lambda: all("runs on the group's config 2" in lab.log(node)
                           for node in ("east-0", "east-1")), "east to take the config")
    lab.kill("west")
    lab.promote("east", image="before-rejoin")
    assert lab.connect("east", "db000.data").pread(4, 0) == b"east"


def test_a_disaster_during_the_first_copy_of_an_adopted_volume_loses_none_of_it(lab):
    lab.up(volume_size="16MiB")
    content, adopted = os.urandom(64 * MIB), lab.dir / "mail.raw"
    adopted.write_bytes(content)
    lab.tidemark("limit", "4MB/s", site="east")
    with lab.config.open("a") as config:
        config.write('\n[[shards.mbx000.volumes]]\nname = "mail"\nsize = "64 MiB"\n'
                     'paths = { east-0 = "mail.raw" }\n')
    lab.tidemark("reload", site="east")
    copied = lab.volume_file("west-0", "mbx000", "mail")
    wait_until(lambda: copied.stat().st_blocks * 512 > 4 * MIB, "a part to cross")
    depose_east(lab)
    assert copied.read_bytes() != content

    lab.tidemark("salvage", site="east", out=lab.scratch)
    assert (lab.scratch / "east-epoch-1" / "mbx000" / "mail.changes").read_bytes() == content
    assert "carried back: mail." in lab.tidemark("rejoin", site="east", yes=True).stdout
    lab.tidemark("attach", "mail", site="west", yes=True)
    assert lab.connect("west", "mail").pread(32 * MIB, 32 * MIB) == content[32 * MIB:]
    wait_until(lambda: not lab.status("east")["problems"], "the volume to be protected")
    lab.wait_until_replicated("east")
    assert adopted.read_bytes() == content


def test_switchover_under_load_loses_nothing_however_it_is_interrupted(lab):
    lab.up(split=True)
    moments = random.Random(7)
    lab.load(rate=200, duration="100ms")
    for old, new in [("east", "west"), ("west", "east")] * 2:
        load = lab.start_load(old, after=lab.record, rate=500, duration="600s")
        time.sleep(1)
        interrupted = lab.spawn("switchover", BIN / "tidemark", "switchover", "--yes", "--config",
                                lab.config, "--site", new)
        time.sleep(moments.uniform(0, 0.5))
        interrupted.kill()
        lab.tidemark("switchover", site=new, yes=True)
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
