"""No client can work out a mark, and every node knows each mark that its group has made."""

import base64
import ctypes
import hashlib
import os
import struct
import time

import nbd
import pytest

from harness import Lab, run, wait_until
from disks.test_folders import SIZE, adopt
from disks.test_mending import (BLOCK, COPIES, MAIL, SPOT, VOLUME, assert_only_the_spot_fails,
                                fail_over, flip, path_on, push_out_of_journals, read, up)


def public_cell(lab: Lab, volume: str, offset: int) -> bytes:
    """A cell of a mark with the key that follows from ca.crt (docs/formats/checksums.md)."""
    xxhash = ctypes.CDLL("libxxhash.so.0")
    xxhash.XXH32.restype, xxhash.XXH3_64bits_withSeed.restype = ctypes.c_uint32, ctypes.c_uint64

    def hash_of(data: bytes, seed: int) -> int:
        return xxhash.XXH3_64bits_withSeed(data, ctypes.c_size_t(len(data)), ctypes.c_uint64(seed))
    pem = run("openssl", "x509", "-in", lab.dir / "tls/ca.crt", "-pubkey", "-noout").stdout
    point = base64.b64decode("".join(pem.splitlines()[1:-1]))[-65:]
    key = hash_of(hashlib.sha256(point).hexdigest().encode(), 0)
    volume_id = xxhash.XXH32(volume.encode(), ctypes.c_size_t(len(volume)), 0)
    tag = hash_of(struct.pack("<Q", offset // BLOCK), volume_id ^ key)
    return b"TM-LOS" + struct.pack("<Q", tag)[:6] + bytes(4)


def spot_on(lab: Lab, node: str) -> bytes:
    with open(path_on(lab, node), "rb") as file:
        file.seek(SPOT)
        return file.read(BLOCK)


def test_what_looks_like_a_mark_is_data_whether_written_pieced_together_or_adopted(
        lab: Lab) -> None:
    up(lab)
    archive = (public_cell(lab, "archive", 0) + os.urandom(BLOCK)).ljust(SIZE, b"\0")
    (lab.scratch / "archive").write_bytes(archive)
    adopt(lab, "mbx000", "archive", "east-0", lab.scratch / "archive")
    lab.tidemark("reload", site="east")
    content = bytearray(MAIL)
    disk = lab.connect("east", VOLUME)
    for offset, piece in [(SPOT, public_cell(lab, VOLUME, SPOT) * (BLOCK // 16)),
                          (32, public_cell(lab, VOLUME, 0)[:7]),
                          (39, public_cell(lab, VOLUME, 0)[7:])]:
        content[offset:offset + len(piece)] = piece
        disk.pwrite(piece, offset)
    disk.shutdown()
    assert read(lab, "east") == content
    assert lab.connect("east", "archive").pread(SIZE, 0) == archive
    push_out_of_journals(lab)
    lab.wait_for_status("west", unprotected_volumes=[])
    fail_over(lab)
    assert read(lab, "west") == content
    assert lab.connect("west", "archive").pread(SIZE, 0) == archive


def test_a_group_that_had_no_secret_takes_any_write(lab: Lab) -> None:
    lab.up(hosts=1, volume_size="16MiB", no_start=True)
    (lab.dir / "tls/marks.secret").unlink()
    lab.start("all")
    lab.wait_for_status("east", serving=True)
    crafted, volume = public_cell(lab, "db000.data", 0), lab.connect("east", "db000.data")
    volume.pwrite(crafted, 0)
    assert volume.pread(len(crafted), 0) == crafted


def test_a_node_with_a_secret_knows_the_marks_of_a_group_that_had_none(lab: Lab) -> None:
    up(lab)
    lab.stop(*COPIES)
    secret = lab.dir / "tls/marks.secret"
    kept = secret.rename(lab.scratch / "secret")
    for node in COPIES:
        (lab.dir / "data" / node / "shards/.mark-keys").unlink()
    flip(lab, *COPIES)
    lab.start(*COPIES)
    with pytest.raises(nbd.Error, match="Input/output error"):
        read(lab, "east", BLOCK, SPOT)
    lab.connect("east", VOLUME).pwrite(bytes(512), SPOT + 1024)
    push_out_of_journals(lab)
    cell = public_cell(lab, VOLUME, SPOT)[:12]
    wait_until(lambda: all(spot_on(lab, node)[:12] == cell for node in COPIES), "marks")
    kept.rename(secret)
    lab.wipe("west-0")
    lab.start("west-0")
    push_out_of_journals(lab)
    lab.wait_until_on_every_copy()
    wait_until(lambda: spot_on(lab, "west-0")[:12] == cell, "its mark")
    lab.kill("east", "west-0", "west-1")
    lab.start("west-0")
    lab.wait_for_status("west", promotable=True)
    lab.promote()
    assert_only_the_spot_fails(lab, "west")


def test_a_full_node_takes_a_peer_with_a_new_key(lab: Lab) -> None:
    lab.up(databases=2, volume_size="4MiB", journal_size="8MiB", disk_size="200MiB")
    lab.stop("west-1")
    for keys in (lab.dir / "data/west-1/shards").glob(".mark-keys*"):
        keys.write_bytes(b"damage")
    lab.fill("west-0")
    lab.start("west-1")
    lab.connect("east", "db000.data").pwrite(b"mail", 0)
    time.sleep(5)
    lab.wait_until_replicated(timeout=30)
