"""Scattered writes to a large volume, whose checksums wait in the log, on real file systems."""

import json
import random
from collections.abc import Iterable

import nbd
import pytest

from harness import Lab, wait_until

PAGE = 8192
LEAF = 2 << 20
SHARD, VOLUME = "mbx000", "db000.data"
PAIR = {"hosts": 1, "standby_nodes": 1, "databases": 1, "volume_size": "1TiB"}


def shard_of(lab: Lab, site: str) -> dict:
    status = json.loads(lab.tidemark("status", site=site, json=True, details=True, local=True,
                                     check=False).stdout)
    return status["nodes"][f"{site}-0"]["shards"][0]


def scatter(volume: nbd.NBD, places: Iterable[int], expected: dict[int, bytes],
            span: int | None = None) -> None:
    """Each place has a leaf of checksums to itself, unless all are to lie within `span` bytes."""
    for place in places:
        offset = place * 211 % (volume.get_size() // LEAF) * LEAF
        if span:
            offset = place * 211 % (span // PAGE) * PAGE
        expected[offset] = random.randbytes(PAGE)
        volume.aio_pwrite(expected[offset], offset, lambda error: 1 if error.value == 0 else 0)
        while volume.aio_in_flight() >= 32:
            volume.poll(-1)
    while volume.aio_in_flight() > 0:
        volume.poll(-1)


def wrong_pages(volume: nbd.NBD, expected: dict[int, bytes]) -> list[int]:
    return [offset for offset, page in expected.items() if volume.pread(PAGE, offset) != page]


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_power_cuts_leave_every_write_and_its_checksum(lab: Lab, file_system: str) -> None:
    # The log of this journal holds 8,192 checksums, so it fills and is merged under load.
    lab.up(**PAIR, journal_size="2MiB", disks=file_system)
    expected: dict[int, bytes] = {}
    for node in "east-0", "west-0", "east-0":
        # These overflow a head and its buckets.
        scatter(lab.connect("east", VOLUME), random.sample(range(6000), 2000), expected, 512 << 20)
        scatter(lab.connect("east", VOLUME), random.sample(range(6000), 3000), expected)
        assert int(shard_of(lab, "east")["logged_checksums"]) > 1000
        lab.power_cut(node)
        lab.start(node)
        lab.wait_for_status("east", serving=True)
    assert wrong_pages(lab.connect("east", VOLUME), expected) == []
    lab.wait_until_replicated()
    assert lab.status("east")["bad_blocks_found"] == 0

    lab.kill("east")
    lab.power_cut("west-0")
    lab.start("west-0")
    lab.promote()
    assert wrong_pages(lab.connect("west", VOLUME), expected) == []
    assert lab.status("west")["bad_blocks_found"] == 0


def test_rot_is_found_by_a_logged_checksum_though_one_twin_is_gone(lab: Lab) -> None:
    lab.up(**PAIR)
    expected: dict[int, bytes] = {}
    scatter(lab.connect("east", VOLUME), range(1000), expected)
    wait_until(lambda: int(shard_of(lab, "east")["logged_checksums"]) > 1500, "a checkpoint")
    lab.wait_until_replicated()
    lab.stop("east-0")
    file = lab.volume_file("east-0", SHARD, VOLUME)
    for twin in file.parents[1].glob("checksums/log-?a"):
        twin.unlink()
    with open(file, "r+b") as volume:
        volume.seek(max(expected))
        volume.write(b"rot")
    lab.start("east-0")
    lab.wait_for_status("east", serving=True)
    assert wrong_pages(lab.connect("east", VOLUME), expected) == []
    assert lab.status("east")["bad_blocks_mended"] > 0
