"""A host with no mirrors dies. The others go on, and the standby can give either image."""

import json
import os
import shutil
import time

import nbd
import pytest

from drills import write_and_replicate
from engines import Machine
from harness import BIN, Lab, run, wait_until
from clients.test_postgresql import IMBALANCE, TRANSACTIONS, await_transactions, postgresql_on
from failover.test_return_trip import wire_bytes
from hosts.test_takeover import end_load, start_under_load

MIB = 1 << 20


def await_newest_image(lab: Lab) -> dict:
    """Until one that leaves databases behind has all that was answered before this call."""
    called = time.monotonic()

    def has_passed() -> dict:
        waited = time.monotonic() - called
        status = lab.status("west")
        assert status["left_behind"] and (status["newest_lag_seconds"] or waited) < waited, status
        return status
    return wait_until(has_passed, "the newest image to move")


def fail_back(lab: Lab) -> None:
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("rejoin", site="east", yes=True)
    lab.tidemark("attach", site="west", yes=True)
    lab.wait_until_replicated("east")
    lab.wait_for_status("east", unprotected_volumes=[])
    lab.tidemark("verify", site="west")


def test_status_has_both_images_until_the_host_is_back(lab):
    load = start_under_load(lab, mirrors="off")
    lab.kill("east-3")
    # The first commits take the oldest of the cuts that have waited.
    assert await_newest_image(lab)["lag_seconds"] > 4
    status = await_newest_image(lab)
    assert status["promotable"] and status["lag_seconds"] > 4 + status["newest_lag_seconds"]
    source = json.loads(lab.tidemark("status", site="east", json=True).stdout)
    assert source["left_behind"] == status["left_behind"] == source["unserved_databases"]
    assert source["lag_seconds"] > 4 and source["mirrored_shards"] == 0
    wait_until(lambda: lab.status("west")["whole_image_seconds_left"], "a prediction")
    for command in (["status", "--site=west"], ["doctor"]):
        said = lab.tidemark(*command, check=False).stdout
        assert "left behind" in said and status["left_behind"][0] in said, said

    drill = lab.scratch / "drill"
    drill.write_text(lab.tidemark("drill", "start", site="west").stdout)
    assert f"drill-{status['committed_cut']}/" in drill.read_text()
    lab.start("east-3")
    lab.wait_for_status("west", left_behind=[], kept_bytes=0)
    end_load(lab, load)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    lab.check(expect_all=True)


@pytest.mark.parametrize("image", ["whole", "newest"])
def test_either_image_is_right_and_a_failback_leaves_the_sites_equal(lab, image):
    load = start_under_load(lab, mirrors="off", volume_size="32MiB")
    lab.kill("east-3")
    behind = await_newest_image(lab)["left_behind"]
    end_load(lab, load)
    lab.kill("east")
    said = lab.promote(image=image).stdout
    assert "salvage/epoch-1-newest" in said
    report = json.loads(lab.check(json=True, may_withhold=True).stdout)
    assert report["withheld_databases"] == (behind if image == "newest" else [])
    assert (report["loss"]["seconds"] > 4) == (image == "whole"), report
    assert list(lab.dir.glob("data/west-*/shards/*/salvage/epoch-1-newest/*.changes"))
    fail_back(lab)


def test_a_rejoin_keeps_the_old_image_until_a_shard_that_was_left_behind_has_crossed_too(lab):
    lab.up(hosts=3, databases=3, split=True, set="replication.mirrors=off", volume_size="32MiB")
    volumes = lab.exports("east")

    def write_to_all(site: str, byte: bytes) -> None:
        for volume in volumes:
            lab.connect(site, volume).pwrite(byte * 4096, 0)
    write_to_all("east", b"E")
    lab.wait_until_replicated()
    lab.kill("east-2")
    await_newest_image(lab)
    lab.kill("east")
    lab.promote(image="newest")
    lab.tidemark("attach", site="west", yes=True)
    write_to_all("west", b"W")
    lab.connect("west", "db001.data").pwrite(os.urandom(30 << 20), 1 << 20)  # On the third host.
    lab.tidemark("limit", "1MB/s", site="west")
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("rejoin", site="east", yes=True, no_wait=True)
    wait_until(lambda: wire_bytes(lab, "west") > 4 << 20, "the rejoin to be under way")
    lab.kill("west")
    lab.promote("east", image="before-rejoin")
    assert [lab.connect("east", volume).pread(1, 0) for volume in volumes] == [b"E"] * len(volumes)


@pytest.mark.parametrize("image", ["whole", "newest"])
def test_postgresql_recovers_from_either_image(lab, image):
    """Its WAL's host is cut off, so it goes on running while its database is left behind."""
    lab.up(hosts=3, split=True, databases=3, set="replication.mirrors=off")
    east = lab.exports("east")
    databases = ["db000", "db001"]
    with Machine(lab) as first, Machine(lab) as second:
        engines = [postgresql_on(machine, east[f"{name}.log"], east[f"{name}.data"], fresh=True)
                   for machine, name in zip((first, second), databases)]
        for engine in engines:
            engine.create()
            engine.start_pgbench()
        in_whole = [await_transactions(engine, 200) for engine in engines]
        lab.wait_until_replicated()
        lab.isolate("east-0")
        assert await_newest_image(lab)["left_behind"] == ["db000", "db002"]
        in_newest = await_transactions(engines[1], 200)
        await_newest_image(lab)
        lab.kill("east")

    lab.promote(image=image)
    lab.tidemark("attach", site="west", yes=True)
    west = lab.exports("west")
    recovered = []
    for name in databases:
        with Machine(lab) as machine:
            engine = postgresql_on(machine, west[f"{name}.log"], west[f"{name}.data"])
            assert engine.recover() == []
            assert engine.number(IMBALANCE) == 0
            recovered.append(engine.number(TRANSACTIONS))
    assert recovered[0] >= in_whole[0] and recovered[1] >= in_whole[1]
    assert (recovered[1] >= in_newest) == (image == "newest")


def test_the_whole_image_is_promoted_on_a_full_disk(lab: Lab) -> None:
    lab.up(volume_size="64MiB", journal_size="8MiB", disk_size="512MiB",
           set="replication.mirrors=off")
    old = os.urandom(32 << 20)
    write_and_replicate(lab, old)
    lab.kill("east-1")
    await_newest_image(lab)
    lab.connect("east", "db000.data").pwrite(os.urandom(len(old)), 0)
    await_newest_image(lab)
    lab.kill("east")
    for node in ("west-0", "west-1"):
        room = lab.dir / "data" / node / "reserve-for-whole-image"
        wait_until(lambda: room.exists() and room.stat().st_size > 512 * MIB // 16,
                   "the reserve to hold the floor")
    lab.fill("west-0", "west-1")
    lab.promote(image="whole")
    assert lab.connect("west", "db000.data").pread(len(old), 0) == old


def test_a_new_volume_of_a_parted_database_costs_no_database_its_last_cut(lab: Lab) -> None:
    """db000 and db003 have their logs on the first host, and their data on the second."""
    lab.up(hosts=3, databases=6, split=True, volume_size="16MiB", set="replication.mirrors=off")
    for name in "db000.data", "db003.data":
        write_and_replicate(lab, b"old", volume=name)
    lab.kill("east-0")
    await_newest_image(lab)
    lab.tidemark("detach", "mbx000", site="east", yes=True)
    added = '\n[[shards.mbx001.volumes]]\nname = "db003.more"\nsize = "2MiB"\n'
    lab.config.write_text(lab.config.read_text() + added)
    lab.tidemark("reload", site="east")
    names = ["db000.data", "db003.data", "db003.more"]
    for name in names:
        write_and_replicate(lab, b"new", volume=name)
    lab.kill("east")
    lab.promote()
    lab.tidemark("attach", site="west", yes=True)
    assert [lab.connect("west", name).pread(3, 0) for name in names] == [b"old", b"old", bytes(3)]


def test_a_kept_cut_gives_a_volume_nothing_of_a_removed_one_of_its_name(lab: Lab) -> None:
    lab.up(hosts=3, databases=3, split=True, volume_size="16MiB", set="replication.mirrors=off")
    first = lab.config.read_text()
    added = '\n[[shards.mbx001.volumes]]\nname = "db000.more"\nsize = "2MiB"\n'

    def reload(text: str) -> None:
        lab.config.write_text(text)
        lab.tidemark("reload", site="east", yes=True)

    def write(data: bytes) -> None:
        client = lab.connect("east", "db000.more")
        client.pwrite(data, 0)
        client.shutdown()
        lab.wait_until_replicated()
    reload(first + added)
    lab.wait_for_status("west", unprotected_volumes=[])
    write(b"old")
    write_and_replicate(lab, b"old")
    lab.kill("east-0")
    await_newest_image(lab)
    lab.tidemark("detach", "mbx000", site="east", yes=True)
    write(b"new")
    write_and_replicate(lab, b"new")
    reload(first)
    reload(first + added)
    lab.wait_until_replicated()
    write(b"end")
    lab.kill("east")
    assert "are whole at cut" in lab.promote().stdout
    assert any(file.read_bytes().startswith(b"end") for file in lab.dir.glob(
        "data/west-*/shards/mbx001/salvage/epoch-1-newest/db000.more.changes"))
    lab.tidemark("attach", site="west", yes=True)
    assert lab.connect("west", "db000.more").pread(3, 0) == bytes(3)
    assert lab.connect("west", "db000.data").pread(3, 0) == b"old"


def test_a_rebuilt_copy_regains_the_whole_image(lab: Lab) -> None:
    lab.up(volume_size="32MiB", set="replication.mirrors=off")
    write_and_replicate(lab, b"mail")
    lab.kill("east-1")
    await_newest_image(lab)
    lab.wipe("west-1")
    lab.start("west-1")
    wait_until(lambda: "only good copy" not in str(lab.status("west")["exposures"]), "both copies",
               20)
    lab.kill("east", "west-0")
    lab.promote(image="whole")
    assert lab.connect("west", "db000.data").pread(4, 0) == b"mail"


def test_a_parted_database_is_not_called_whole_if_a_first_copy_was_not(lab: Lab) -> None:
    lab.up(hosts=3, databases=3, split=True, volume_size="16MiB", set="replication.mirrors=off")
    device = lab.scratch / "more"
    device.write_bytes(os.urandom(64 * MIB))
    lab.config.write_text(lab.config.read_text() + f"""
[[shards.mbx000.volumes]]
name = "db000.more"
size = "64MiB"
paths = {{ east-0 = "{device}" }}
""")
    lab.link(bandwidth="2MB/s")
    lab.tidemark("reload", site="east")
    lab.wait_until_replicated()
    lab.kill("east-0")
    await_newest_image(lab)
    lab.kill("east")
    said = lab.promote(image="newest").stdout.splitlines()
    assert ["may be incomplete" in line for line in said if "span hosts" in line
            and "db000" in line] == [True], said


@pytest.mark.parametrize("shard", ["mbx001", "mbx002"])
def test_a_restore_takes_a_parted_database_back_though_it_has_gained_a_volume(lab: Lab,
                                                                              shard: str) -> None:
    """The second shard had no part in that database."""
    lab.up(hosts=3, databases=3, split=True, volume_size="16MiB", set="replication.mirrors=off")
    write_and_replicate(lab, b"old")
    lab.wipe("east-0")
    await_newest_image(lab)
    added = f'\n[[shards.{shard}.volumes]]\nname = "db000.more"\nsize = "2MiB"\n'
    lab.config.write_text(lab.config.read_text() + added)
    lab.tidemark("reload", site="east")
    names = ["db000.data", "db000.more"]
    for name in names:
        lab.connect("east", name).pwrite(b"new", 0)
    await_newest_image(lab)
    lab.start("east-0")
    wait_until(lambda: "tidemark restore" in str(lab.status("east")["problems"]), "the loss")
    lab.tidemark("restore", site="east", yes=True)
    assert [lab.connect("east", name).pread(3, 0) for name in names] == [b"old", bytes(3)]


@pytest.mark.parametrize("volume", ["db001.data", "db000.log"])
def test_a_damaged_owner_does_not_mark_the_sound_copy_of_a_parted_shard(lab: Lab,
                                                                        volume: str) -> None:
    """The first is on a shard that the promotion leaves at two cuts, the second on the detached."""
    lab.up(hosts=3, databases=3, split=True, volume_size="16MiB", set="replication.mirrors=off")
    mail = os.urandom(1 << 20)
    write_and_replicate(lab, mail, volume=volume)
    lab.wait_until_on_every_copy()
    lab.kill("east-0")
    await_newest_image(lab)
    lab.tidemark("detach", "mbx000", site="east", yes=True)
    lab.kill("east")
    shard = "mbx000" if volume == "db000.log" else "mbx002"
    lab.stop("west-0")
    for file in lab.dir.glob(f"data/west-0/shards/{shard}/checksums/[0-9]*"):
        with open(file, "r+b") as sums:
            for slot in 0, 4096, 8192, 12288:  # One page alone would be worked out again.
                os.pwrite(sums.fileno(), bytes(512), slot)
        file.with_name(f"spare-{file.name}").unlink()
    lab.start("west-0")
    wait_until(lambda: "bad blocks" in str(lab.status("west")["problems"]), "the damage")
    lab.wait_until_on_every_copy(detached="mbx000")
    lab.promote()
    lab.tidemark("attach", site="west", yes=True)

    def read() -> bytes:
        try:
            return lab.connect("west", volume).pread(len(mail), 0)
        except nbd.Error:
            return b""
    assert wait_until(read, "the bad blocks to be mended") == mail


def test_a_copy_with_no_room_to_go_back_offers_only_the_newest_image(lab: Lab) -> None:
    """A trim crosses as a few bytes, and its old content must be kept."""
    lab.up(databases=2, volume_size="128MiB", journal_size="8MiB", disk_size="512MiB",
           set="replication.mirrors=off")
    old = os.urandom(16 * MIB)
    volume = lab.connect("east", "db000.data")
    for offset in range(0, 128 * MIB, len(old)):
        volume.pwrite(old, offset)
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    lab.kill("east-1")
    await_newest_image(lab)
    wait_until(lambda: not list(lab.dir.glob("data/west-*/shards/*/staging/*")), "staging to drain")
    filler = lab.dir / "data/west-1/filler"  # A commit weighs only the first copy's room.
    with filler.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(filler).free - 96 * MIB)
    volume.trim(128 * MIB, 0)
    wait_until(lambda: "no room to go back" in str(lab.status("west")["problems"]),
               "the second copy to ask for room")
    lab.kill("east")
    lab.kill("west-0")
    assert lab.promote(image="whole", check=False).returncode != 0
    status = lab.status("west")
    assert (status["epoch"], status["promotable"]) == (1, False)
    filler.unlink()
    lab.wait_for_status("west", promotable=True)
    lab.promote(image="whole")
    assert lab.connect("west", "db000.data").pread(len(old), 112 * MIB) == old


def test_a_returned_host_catches_up_on_a_nearly_full_standby(lab: Lab) -> None:
    lab.up(databases=2, volume_size="32MiB", journal_size="8MiB", disk_size="256MiB",
           set="replication.mirrors=off")
    write_and_replicate(lab, os.urandom(32 * MIB))
    lab.wait_until_on_every_copy()
    lab.kill("east-1")
    wait_until(lambda: lab.status("west")["left_behind"], "east-1 to be left behind")
    for volume in "db000.data", "db000.log":
        lab.connect("east", volume).pwrite(os.urandom(32 * MIB), 0)
        await_newest_image(lab)
    for node in ("west-0", "west-1"):
        room = lab.dir / "data" / node / "reserve-for-whole-image"
        wait_until(lambda: room.exists() and room.stat().st_size > 0, "the reserve")
    lab.link("down")
    lab.start("east-1")
    lab.wait_for_status("east", serving=True)
    lab.connect("east", "db001.data").pwrite(os.urandom(32 * MIB), 0)
    lab.link("up")
    lab.wait_until_replicated(timeout=35)


def test_the_whole_image_is_promoted_on_a_disk_that_it_filled(lab: Lab) -> None:
    def overwrite() -> None:
        volume = lab.connect("east", "db000.data")
        for offset in range(0, 128 * MIB, 16 * MIB):
            volume.pwrite(os.urandom(16 * MIB), offset)
    lab.up(databases=2, volume_size="128MiB", journal_size="8MiB", disk_size="330MiB", rtt="2ms",
           set="replication.mirrors=off")
    overwrite()
    lab.wait_until_replicated()
    time.sleep(2)
    lab.kill("east-1")
    wait_until(lambda: lab.status("west")["left_behind"], "east-1 to be left behind")
    overwrite()
    time.sleep(10)
    lab.kill("east")
    time.sleep(2)
    run("timeout", 35, BIN / "tidemark", "promote", config=lab.config, site="west", yes=True,
        image="whole")
