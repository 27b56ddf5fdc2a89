"""Other people's NBD clients against real nodes, and what of their work the standby has."""

import json
import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from drills import connect, start_drill
from engines import Machine
from harness import Lab, run, wait_until

KIB, MIB, GIB, TIB = (1 << bits for bits in (10, 20, 30, 40))
LOG, DATA = "db000.log", "db000.data"


def fail_over(lab: Lab) -> dict[str, str]:
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    return lab.exports("west")


def data_runs(uri: str) -> list[tuple[int, int]]:
    runs = json.loads(run("nbdinfo", "--map", "--json", uri).stdout)
    return [(each["offset"], each["length"]) for each in runs if not each["type"] & nbd.STATE_HOLE]


def sparse_image(path: Path, size: int, seed: int) -> Path:
    choose = random.Random(seed)
    with path.open("wb") as image:
        image.truncate(size)
        for _ in range(20):
            image.seek(choose.randrange(size - MIB))
            image.write(choose.randbytes(choose.randrange(MIB)))
    return path


def test_nbdinfo_lists_exports_and_their_abilities(lab):
    lab.up()
    listed = json.loads(run("nbdinfo", "--list", "--json", lab.exports("east")[LOG]).stdout)
    assert listed["protocol"] == "newstyle-fixed"
    assert sorted(export["export-name"] for export in listed["exports"]) == [
        DATA, LOG, "db002.data", "db002.log"]
    for export in listed["exports"]:
        assert export["export-size"] == 256 * MIB and not export["is_read_only"]
        assert export["contexts"] == ["base:allocation"]
        assert all(export[f"can_{what}"] for what in ("flush", "fua", "trim", "zero", "multi_conn"))


def test_standby_refuses_clients_until_it_is_promoted(lab):
    lab.up()
    uri = lab.exports("west")[LOG]
    assert "promote it first" in run("qemu-img", "info", uri, check=False).stderr
    with pytest.raises(nbd.Error, match="policy"):
        nbd.NBD().connect_uri(uri)
    old_client = nbd.NBD()
    old_client.set_handshake_flags(0)  # Asks with NBD_OPT_EXPORT_NAME.
    with pytest.raises(nbd.Error):
        old_client.connect_uri(uri)
    lab.promote()
    lab.connect("west", LOG).pwrite(b"now", 0)


def test_images_copied_by_nbdcopy_and_qemu_img_reach_the_standby(lab):
    lab.up(volume_size="64MiB")
    east = lab.exports("east")
    for seed in (1, 2):  # The second image's holes must erase the first one's data.
        image = sparse_image(lab.scratch / "image", 64 * MIB, seed)
        run("nbdcopy", "--flush", image, east[LOG])
        run("qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", image, east[DATA])
    west = fail_over(lab)
    run("qemu-img", "compare", "-f", "raw", "-F", "raw", image, west[LOG])
    run("nbdcopy", west[DATA], lab.scratch / "back")
    run("cmp", image, lab.scratch / "back")


def test_fio_verifies_its_writes_on_the_promoted_site(lab):
    def fio(uri: str, *more: str):
        return run("fio", "--name=job", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite",
                   "--bsrange=512-64k", "--iodepth=16", "--numjobs=4", "--size=8m",
                   "--offset_increment=8m", "--verify=crc32c", "--verify_state_save=0",
                   f"--aux-path={lab.scratch}", *more, check=False)
    lab.up()
    assert fio(lab.exports("east")[DATA], "--fsync=32").returncode == 0
    west = fail_over(lab)
    assert fio(west[DATA], "--verify_only").returncode == 0
    assert fio(west[LOG], "--verify_only").returncode != 0


def test_ext4_on_nbdfuse_is_clean_on_the_promoted_site_and_fstrim_frees_space(lab):
    lab.up()
    kept = os.urandom(3 * MIB)
    with Machine(lab) as machine:
        machine.mount(lab.exports("east")[DATA], "files", fresh=True)
        machine.path("/srv/files/kept").write_bytes(kept)
        machine.path("/srv/files/deleted").write_bytes(os.urandom(60 * MIB))
        machine.run("sh", "-ec", "cd /srv/files; sync -f .; rm deleted; sync -f .; fstrim .")
        machine.run("umount", "/srv/files")
    uri = fail_over(lab)[DATA]
    assert sum(length for _, length in data_runs(uri)) < 40 * MIB
    with Machine(lab) as machine:
        machine.run("e2fsck", "-fn", machine.attach(uri, "raw"))
        machine.mount(uri, "files")
        assert machine.path("/srv/files/kept").read_bytes() == kept


def test_trim_and_write_zeroes_read_as_zeroes_and_show_as_holes_at_both_sites(lab):
    lab.up()
    expected = bytearray(os.urandom(8 * MIB))
    volume = lab.connect("east", DATA)
    volume.pwrite(bytes(expected), 0)
    for erase, offset, length, flags in [(volume.trim, MIB, MIB, 0),
                                         (volume.zero, 3 * MIB, MIB, nbd.CMD_FLAG_FAST_ZERO),
                                         (volume.zero, 5 * MIB, MIB, nbd.CMD_FLAG_NO_HOLE),
                                         (volume.trim, 7 * MIB + 1, 777, nbd.CMD_FLAG_FUA)]:
        erase(length, offset, flags)
        expected[offset:offset + length] = bytes(length)

    def check(site: str) -> None:
        assert lab.connect(site, DATA).pread(8 * MIB, 0) == expected
        runs = data_runs(lab.exports(site)[DATA])
        shown = bytearray(8 * MIB)
        for offset, length in runs:
            shown[offset:offset + length] = expected[offset:offset + length]
        assert shown == expected and runs[:2] == [(0, MIB), (2 * MIB, MIB)]
    check("east")
    fail_over(lab)
    check("west")


def test_connections_to_one_export_see_and_flush_each_others_writes(lab):
    lab.up()
    clients = [lab.connect("east", DATA) for _ in range(4)]
    blocks = [os.urandom(4 * KIB) for _ in range(200)]
    for number, block in enumerate(blocks):
        clients[number % 4].pwrite(block, number * 4 * KIB)
        assert clients[(number + 1) % 4].pread(4 * KIB, number * 4 * KIB) == block
    clients[0].flush()
    lab.kill("east-0")
    lab.start("east-0")
    lab.wait_for_status("east", serving=True)
    assert lab.connect("east", DATA).pread(800 * KIB, 0) == b"".join(blocks)


@pytest.mark.parametrize("journal_size", ["128MiB", "256MiB"])
def test_largest_writes_pass_through_the_default_journal_and_half_of_it(lab, journal_size):
    lab.up(hosts=1, journal_size=journal_size)
    first, second = os.urandom(32 * MIB), os.urandom(32 * MIB)
    volume = lab.connect("east", DATA)
    assert volume.get_block_size(nbd.SIZE_MAXIMUM) == 32 * MIB
    volume.pwrite(first, 1)
    volume.pwrite(second, 16 * MIB + 1, nbd.CMD_FLAG_FUA)
    assert volume.pread(32 * MIB, 1) == first[:16 * MIB] + second[:16 * MIB]
    fail_over(lab)
    volume = lab.connect("west", DATA)
    assert volume.pread(16 * MIB, 1) + volume.pread(32 * MIB, 16 * MIB + 1) == (
        first[:16 * MIB] + second)


def test_the_smallest_journal_refuses_a_longer_write_cleanly_and_qemu_heeds_that(lab):
    lab.up(hosts=1, journal_size="1MiB")
    uri, volume = lab.exports("east")[DATA], nbd.NBD()
    volume.set_strict_mode(0)
    volume.connect_uri(uri)
    assert volume.get_block_size(nbd.SIZE_MAXIMUM) == 256 * KIB
    volume.pwrite(b"a" * 768 * KIB, 1)
    for length in 768 * KIB + 1, 32 * MIB:
        with pytest.raises(nbd.Error, match="EINVAL"):
            volume.pwrite(b"b" * length, 0)
    assert volume.pread(MIB, 1) == (b"a" * 768 * KIB).ljust(MIB, b"\0")
    run("qemu-io", "-f", "raw", "-c", "write -P 7 1 4M", uri)
    fail_over(lab)
    assert lab.connect("west", DATA).pread(4 * MIB, 1) == b"\7" * 4 * MIB


@pytest.mark.parametrize("mirrors, copies", [("off", 1), ("on", 1), ("on", 2)])
def test_writes_of_three_quarters_of_the_journal_do_not_wait_for_the_link(lab, mirrors, copies):
    lab.up(hosts=3, databases=3, volume_size="8MiB", journal_size="2MiB",
           set=[f"replication.mirrors={mirrors}", f"replication.source_copies={copies}"])
    lab.wait_until_replicated()
    if mirrors == "on":
        lab.wait_for_status("east", mirrored_shards=3)
    volume, image = nbd.NBD(), bytearray(8 * MIB)
    volume.set_strict_mode(0)
    volume.connect_uri(lab.exports("east")[DATA])
    lab.link("down")
    for number, kib in enumerate([600, 1536, 1536, 4, 1024, 1024, 256, 1536]):
        data, offset = os.urandom(kib * KIB), number * (700 * KIB + 1)
        image[offset:offset + len(data)] = data
        cookie = volume.aio_pwrite(data, offset)
        while not volume.aio_command_completed(cookie):
            assert volume.poll(30_000), f"write {number} waits"
    if copies == 2:
        copy = lab.volume_file(lab.status("east")["local_copies"]["mbx000"]["node"], "mbx000", DATA)
        wait_until(lambda: copy.read_bytes() == image, "the local copy to have the writes")
    lab.link("up")
    lab.wait_until_replicated()
    assert connect(start_drill(lab)[DATA]).pread(8 * MIB, 0) == image


def test_volume_of_nearly_16_tib_stays_sparse(lab):
    size = 16 * TIB - 4 * KIB  # The largest file on ext4.
    lab.up(databases=2, volume_size=size)
    places = [0, 4 * GIB - 4 * KIB, 2 * TIB - 4 * KIB, size - 8 * KIB]
    blocks = {offset: os.urandom(8 * KIB) for offset in places}
    volume = lab.connect("east", DATA)
    assert volume.get_size() == size
    for offset, block in blocks.items():
        volume.pwrite(block, offset)
    volume.pwrite(b"trimmed", 8 * TIB + GIB)
    volume.trim(2 * GIB, 8 * TIB)
    assert data_runs(fail_over(lab)[DATA]) == [(offset, 8 * KIB) for offset in places]
    volume = lab.connect("west", DATA)
    assert {offset: volume.pread(8 * KIB, offset) for offset in places} == blocks


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_restart_fails_plain_clients_and_only_delays_those_behind_qemu_nbd(lab, end):
    lab.up()
    uri, relay = lab.exports("east")[DATA], lab.scratch / "relay.sock"
    lab.spawn("relay", "qemu-nbd", "--persistent", "--shared=0", f"--socket={relay}",
              "--image-opts", f"driver=nbd,export={DATA},reconnect-delay=300,"
              f"server.type=unix,server.path={lab.dir}/data/east-0/nbd.sock")
    wait_until(lambda: run("nbdinfo", f"nbd+unix://?socket={relay}"), "the relay")
    direct = lab.connect("east", DATA)
    direct.pwrite(b"before", 0)
    with Machine(lab) as machine, ThreadPoolExecutor(1) as thread:
        plain = machine.path(machine.attach(uri, "plain"))
        relayed = machine.path(machine.attach(f"nbd+unix://?socket={relay}", "relayed"))

        def write(file: Path) -> None:
            with file.open("r+b", buffering=0) as opened:
                opened.seek(6)
                opened.write(b", during")
                os.fsync(opened.fileno())
        lab.command(end, "east-0")
        waiting = thread.submit(write, relayed)
        lab.start("east-0")
        waiting.result()
        with pytest.raises(OSError):
            write(plain)
    with pytest.raises(nbd.Error):
        direct.pread(6, 0)
    assert lab.connect("east", DATA).pread(14, 0) == b"before, during"
