"""Open bugs of what an earlier release left behind."""

import re
import struct
from contextlib import contextmanager
from typing import Iterator

import nbd
import pytest

from upgrade import test_released
from deployment import Deployment
from expected import may_show, promise
from harness import wait_until
from harness.programs import xxh3
from steps import comes_true


@contextmanager
def on_an_earlier_release() -> Iterator[None]:
    """Its own bugs can spoil a set-up, and cannot be mended."""
    assert test_released.RELEASED.exists(), "`make released` builds it"
    try:
        yield
    except (AssertionError, nbd.Error) as failure:
        pytest.skip(f"an earlier release failed the set-up: {failure}")


def without_the_verdict(superblock: bytes) -> bytes:
    """As it was one save earlier, which no signal can hit. The text becomes an unknown field."""
    content = bytearray(re.sub(rb"(?s)\x32..its disk is old",
                               lambda found: b"\xfa\x7f%c\x01" % (found[0][1] - 1) + found[0][4:],
                               superblock))
    for slot in (0, 256 << 10):
        body_bytes, = struct.unpack_from("<I", content, slot + 20)
        struct.pack_into("<Q", content, slot, xxh3(bytes(content[slot + 8:slot + 32 + body_bytes])))
    return bytes(content)


@may_show("K43: a node that 0.1.0 started on an empty disk, and stopped at once, waits.")
def test_a_disk_that_was_lost_just_before_the_upgrade_is_called_lost(group: Deployment) -> None:
    with on_an_earlier_release():
        group.program = group.command_program = test_released.RELEASED
        group.init(log_size=test_released.SIZE, data_size=test_released.SIZE)
        group.add_setting("replication", 'mirrors = "off"')
        group.start()
        test_released.fill(group, "east", 1)
        group.wait_until_replicated()
        test_released.lose_disk(group, "east-2")
        group.start_node("east-2")
        superblock = group.scratch / "data/east-2/shards/shard-2/superblock"
        test_released.await_loss(group, "east")
        wait_until(lambda: superblock.read_bytes().count(b"old or empty") == 2, "the verdict")
        group.processes["east-2"].kill()
        group.processes["east-2"].wait()
    superblock.write_bytes(without_the_verdict(superblock.read_bytes()))
    test_released.upgrade(group, *test_released.NODES)
    with promise():
        assert comes_true(lambda: "old or empty" in str(group.status("east")["problems"]), 8)
