"""Volume files that rot, go back or vanish, where no other copy can help."""

import os
import shutil
import struct

import nbd
import pytest

from harness import Lab, wait_until, xxh3

BLOCK = 4096
SHARD, VOLUME = "mbx000", "db000.data"
PAIR = {"hosts": 1, "standby_nodes": 1, "databases": 1, "volume_size": "32MiB"}


def write_at_rest(lab: Lab, data: bytes, offset: int = 0) -> None:
    lab.connect("east", VOLUME).pwrite(data, offset)

    def applied() -> bool:
        with open(lab.volume_file("east-0", SHARD, VOLUME), "rb") as file:
            return os.pread(file.fileno(), len(data), offset) == data
    wait_until(applied, "the write to reach the volume")


def wait_until_at_rest(lab: Lab) -> None:
    """Until the superblock has the root of the checksums of the volume, whose data is in one leaf.

    File times cannot tell: a checkpoint's writes may all fall into one tick of their clock.
    """
    volume = lab.volume_file("east-0", SHARD, VOLUME)
    with open(volume, "rb") as file:
        blocks = [file.read(BLOCK) for _ in range(512)]
    # See docs/formats/checksums.md. Each of the four pages may lie in either slot.
    starts = [b"".join(struct.pack("<Q", 1 << 63 | xxh3(block) >> 2 if any(block) else 0)
                       for block in blocks)]
    for _ in range(4):
        starts = [struct.pack("<Q", (2 + slot) << 60 | xxh3(start.ljust(BLOCK, b"\0")) >> 4)
                  for start in starts for slot in (0, 1)]
    superblock = volume.parents[1] / "superblock"
    wait_until(lambda: 2 in map(superblock.read_bytes().count, starts), "a checkpoint")


def restart(lab: Lab, while_stopped=lambda: None) -> nbd.NBD:
    lab.stop("east-0")
    while_stopped()
    lab.start("east-0")
    lab.confirm("east")
    lab.wait_for_status("east", serving=True)
    return lab.connect("east", VOLUME)


def test_a_volume_that_went_back_with_its_checksums_is_not_served(lab: Lab) -> None:
    lab.up(**PAIR)
    shard = lab.volume_file("east-0", SHARD, VOLUME).parents[1]
    write_at_rest(lab, os.urandom(BLOCK))
    backup = lab.dir / "backup"
    restart(lab, lambda: shutil.copytree(shard, backup, ignore=shutil.ignore_patterns("journal")))
    for _ in range(2):
        write_at_rest(lab, os.urandom(BLOCK))
        wait_until_at_rest(lab)
    lab.kill("west")

    def go_back() -> None:
        for folder in ("volumes", "checksums"):
            shutil.copytree(backup / folder, shard / folder, dirs_exist_ok=True)
    volume = restart(lab, go_back)
    with pytest.raises(nbd.Error):
        volume.pread(BLOCK, 0)
    assert lab.status("east")["bad_blocks"] > 0
    newest = os.urandom(BLOCK)
    write_at_rest(lab, newest)
    assert volume.pread(BLOCK, 0) == newest


def test_files_that_are_deleted_or_replaced_while_open_are_put_back(lab: Lab) -> None:
    lab.up(**PAIR)
    file = lab.volume_file("east-0", SHARD, VOLUME)
    data = os.urandom(64 * BLOCK)
    write_at_rest(lab, data)
    wait_until_at_rest(lab)
    lab.kill("west")

    file.unlink()
    file.write_bytes(b"older")
    sums = list((file.parents[1] / "checksums").glob("[0-9]*"))
    for path in sums:
        path.unlink()
    aside = file.with_name(VOLUME + ".set-aside")
    wait_until(lambda: all(path.exists() for path in [aside, file, *sums]), "the files' return")
    assert aside.read_bytes() == b"older"
    assert "is being put back" in lab.log("east-0")
    assert restart(lab).pread(len(data), 0) == data


def test_a_power_cut_amid_partial_writes_leaves_no_bad_block(lab: Lab) -> None:
    lab.up(**PAIR, disks="ext4")
    volume = lab.connect("east", VOLUME)
    expected = bytearray(os.urandom(512 * BLOCK))
    write_at_rest(lab, bytes(expected))
    wait_until_at_rest(lab)
    for offset in range(100, len(expected) - 6000, 7001):
        expected[offset:offset + 5500] = piece = os.urandom(5500)
        volume.pwrite(piece, offset)
    write_at_rest(lab, b"last", len(expected))
    lab.kill("west")
    lab.power_cut("east-0")
    lab.start("east-0")
    lab.confirm("east")
    lab.wait_for_status("east", serving=True)
    assert lab.connect("east", VOLUME).pread(len(expected), 0) == expected
    assert lab.status("east")["bad_blocks_found"] == 0
