"""Devices that differ in size between the sites, and disks that fill."""

import json
import os
import re
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import nbd
import pytest

from harness import Lab, run, wait_until
from disks.test_disks import wait_for_problem

MIB = 1 << 20
MakeDevice = Callable[[int, bytes], str]


@pytest.fixture
def make_device(tmp_path: Path) -> Iterator[MakeDevice]:
    devices: list[str] = []

    def make(mebibytes: int, content: bytes) -> str:
        file = tmp_path / str(len(devices))
        file.write_bytes(content.ljust(mebibytes * MIB, b"\0"))
        devices.append(run("losetup", "--find", "--show", file).stdout.strip())
        return devices[-1]
    yield make
    for device in devices:
        run("losetup", "--detach", device)


def adopt(lab: Lab, paths: dict[str, str]) -> None:
    table = ", ".join(f'{node} = "{path}"' for node, path in paths.items())
    with lab.config.open("a") as config:
        config.write(f'\n[[shards.mbx000.volumes]]\nname = "box"\nsize = "9 MiB"\n'
                     f"paths = {{ {table} }}\n")


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_a_larger_standby_device_takes_a_volume_and_its_growth(
        make_device: MakeDevice, lab: Lab, is_reloaded: bool) -> None:
    mail = os.urandom(9 * MIB)
    lab.up(hosts=1, standby_nodes=1, databases=1, volume_size="16MiB", no_start=not is_reloaded)
    source = lab.scratch / "box"
    source.write_bytes(mail)
    adopt(lab, {"east-0": str(source), "west-0": make_device(12, b"")})
    if is_reloaded:
        lab.tidemark("reload", site="east")
    else:
        lab.start("all")
        lab.wait()
    lab.wait_for_status("east", serving=True)
    lab.wait_for_status("west", promotable=True, unprotected_volumes=[])
    fitting = lab.config.read_text().replace('"9 MiB"', '"10 MiB"')
    lab.config.write_text(fitting.replace('"10 MiB"', '"13 MiB"'))
    assert "block device" in lab.tidemark("reload", site="east", check=False).stderr
    lab.config.write_text(fitting)
    lab.tidemark("reload", site="east")
    lab.wait_until_replicated()
    lab.wait_for_status("west", unprotected_volumes=[])
    lab.kill("east")
    lab.promote()
    box = lab.connect("west", "box")
    assert box.pread(box.get_size(), 0) == mail + bytes(MIB)


def test_data_is_not_adopted_as_a_smaller_volume(make_device: MakeDevice, lab: Lab) -> None:
    lab.up(hosts=1, standby_nodes=1, databases=1, volume_size="16MiB", no_start=True)
    mail = os.urandom(12 * MIB)
    adopt(lab, {"east-0": make_device(12, mail)})
    lab.start("all")
    wait_for_problem(lab, "east", "give the volume that size")
    lab.config.write_text(lab.config.read_text().replace('"9 MiB"', '"12 MiB"'))
    lab.tidemark("reload", site="east")
    lab.stop("east-0")
    lab.start("east-0")
    lab.wait_for_status("east", serving=True)
    assert lab.connect("east", "box").pread(12 * MIB, 0) == mail


def test_overwriting_blocks_that_a_copy_shares_leaves_the_floor(lab: Lab) -> None:
    lab.up(hosts=1, standby_nodes=1, databases=1, volume_size="128MiB", journal_size="8MiB",
           disks="xfs", disk_size="768MiB")
    disk, client = lab.dir / "data/east-0", lab.connect("east", "db000.data")
    for at in range(0, 128 * MIB, 8 * MIB):
        client.pwrite(os.urandom(8 * MIB), at)
    lab.wait_until_replicated()
    run("cp", "--reflink=always", lab.volume_file("east-0", "mbx000", "db000.data"), disk / "copy")
    run("fallocate", "--length", shutil.disk_usage(disk).free - 80 * MIB, disk / "other")
    buffers = [nbd.Buffer.from_bytearray(bytearray(os.urandom(MIB))) for _ in range(128)]
    for number, buffer in enumerate(buffers):
        client.aio_pwrite(buffer, number * MIB)
    while not any("the disk is full" in problem for problem in lab.status("east")["problems"]):
        assert client.aio_in_flight() > 0
        for _ in range(100):
            client.poll(1)
    assert shutil.disk_usage(disk).free > shutil.disk_usage(disk).total // 32


@pytest.mark.parametrize("mebibytes", [5, 24])  # All of the first waits in the standby's memory.
def test_freeing_what_status_asks_for_is_enough_for_all_of_a_nodes_shards(
        lab: Lab, mebibytes: int) -> None:
    lab.up(hosts=2, standby_nodes=1, databases=2, volume_size="32MiB", journal_size="4MiB",
           disk_size="1GiB")
    lab.isolate_source()
    for volume in "db000.data", "db001.data":
        lab.connect("east", volume).pwrite(os.urandom(mebibytes * MIB), 0)
    lab.fill("west-0")
    lab.link("up")

    def asked() -> float:
        nodes = json.loads(lab.tidemark("status", site="west", json=True, details=True).stdout)
        assert "west-0" in nodes["nodes"], nodes["problems"]
        assert all(int(shard["backlog_bytes"]) for shard in nodes["nodes"]["west-0"]["shards"])
        problems = " ".join(lab.status("west")["problems"])
        found = re.search(r"free ([\d.]+) MB for shard mbx000, mbx001", problems)
        assert found, problems
        return float(found[1]) * 1e6
    ballast = lab.dir / "data/west-0/ballast"
    os.truncate(ballast, ballast.stat().st_size - int(wait_until(asked, "one sum")))
    lab.wait_until_replicated()


def test_a_full_standby_asks_for_what_was_written_since_it_filled(lab: Lab) -> None:
    lab.up(hosts=1, standby_nodes=1, databases=1, journal_size="8MiB", disk_size="1GiB")
    volume = lab.connect("east", "db000.data")
    lab.fill("west-0")
    for number in range(200):
        volume.pwrite(os.urandom(MIB), number * MIB)

    def asked() -> float:
        problems = " ".join(lab.status("west")["problems"])
        found = re.search(r"free ([\d.]+) MB for shard", problems)
        assert found, problems
        return float(found[1]) * 1e6
    wait_until(lambda: (lab.status("west")["backlog_bytes"] or 0) > 180 * MIB, "the backlog")
    ballast = lab.dir / "data/west-0/ballast"
    os.truncate(ballast, ballast.stat().st_size - int(wait_until(asked, "that sum")))
    lab.wait_until_replicated()
