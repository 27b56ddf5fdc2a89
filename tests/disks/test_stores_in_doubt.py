"""One shard's failed disk, or one bit in a stamp, does not keep a node's sound shards down."""

import fcntl
import os
import shutil
import struct
from pathlib import Path

import nbd

from deployment import Deployment
from harness import BIN, run, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D


def begin(group: Deployment) -> Path:
    group.init(log_size="4MiB", data_size="4MiB")
    group.start()
    group.connect("east", "db000.log").pwrite(b"mail", 0)
    group.wait_until_replicated()
    return group.scratch / "data/east-0/shards"


def stop(group: Deployment, *nodes: str) -> None:
    for node in nodes:
        group.processes[node].terminate()
    for node in nodes:
        group.processes[node].wait()


def assert_serves(group: Deployment) -> None:
    def serves() -> bool:
        shard = group.status("east").get("shards", {}).get("shard-0", {})
        assert shard.get("node") == "east-0" and shard["serving"], shard
        try:
            return bool(group.connect("east", "db000.log").pread(4, 0) == b"mail")
        except nbd.Error:
            return False
    wait_until(serves, "east-0 to serve its sound shard")


def test_another_shards_disk_has_failed(group: Deployment) -> None:
    other = begin(group) / "shard-2"  # Its local copy of a neighbour's shard.
    stop(group, "east-0")
    image = group.scratch / "disk"
    run("truncate", "-s", "512M", image)
    run("mkfs.ext4", "-q", "-d", other, image)
    shutil.rmtree(other)
    other.mkdir()
    run("mount", "-o", "loop", image, other)
    try:
        os.listdir(other)
        disk = os.open(other, os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", 1))  # Its files now give EIO.
        os.close(disk)
        group.start_node("east-0")
        assert_serves(group)
    finally:
        group.kill("east-0")
        run("umount", other)


def test_a_bit_in_a_stamp_after_a_removal(group: Deployment) -> None:
    shards = begin(group)
    before = group.config.read_text()
    group.config.write_text(
        before + '\n[shards.extra]\nhome = { east = "east-0", west = "west-0" }\n'
        'volumes = [{ name = "x.data", size = "2MiB" }]\n')
    group.tidemark("reload", site="east", yes=True)
    wait_until(lambda: group.status("east")["serving"], "the new shard")
    group.wait_until_replicated()
    group.config.write_text(before)
    group.tidemark("reload", site="east", yes=True)
    nodes = [name for name in group.processes if "etcd" not in name]
    stop(group, *nodes)  # Any later change of leader.
    for node in nodes:
        group.start_node(node)
    assert_serves(group)
    group.wait_until_replicated()
    stop(group, "east-0")
    stamp = shards / ".store-owner"
    content = bytearray(stamp.read_bytes())
    content[40] ^= 1
    stamp.write_bytes(content)
    group.start_node("east-0")
    assert_serves(group)


def test_a_kill_while_the_upgrade_stamps(group: Deployment) -> None:
    present = group.program
    group.program = group.command_program = BIN.parent / "release-0.2.0/bin/tidemark"
    shards = begin(group)
    nodes = [name for name in group.processes if "etcd" not in name]
    stop(group, *nodes)
    group.program = group.command_program = present
    group.start_node("east-0")
    marks = shards / ".store-owner", shards / ".store-owner-draft"
    while not any(map(Path.exists, marks)) and group.processes["east-0"].poll() is None:
        pass
    group.processes["east-0"].kill()
    group.processes["east-0"].wait()
    for node in nodes:
        group.start_node(node)
    assert_serves(group)


def test_lost_and_found_among_the_shards(group: Deployment) -> None:
    group.init(log_size="4MiB", data_size="4MiB")
    group.copy_bundles_out()
    group.program = group.scratch / "as-a-user"  # As User= in the unit.
    group.program.write_text("#!/bin/sh\nexec setpriv --reuid=65534 --regid=65534 --clear-groups "
                             f'{shutil.copy(BIN / "tidemark", group.scratch)} "$@"\n')
    group.program.chmod(0o755)
    shards = group.scratch / "data/east-0/shards"
    shards.mkdir(parents=True)
    run("chown", "-R", "65534:65534", group.scratch)
    (shards / "lost+found").mkdir(mode=0o700)  # As mkfs.ext4 and e2fsck make it.
    for node in (f"{site}-{index}" for site in group.hosts for index in range(3)):
        group.start_etcd(node)
        group.start_node(node)
    wait_until(lambda: group.status("east").get("serving"), "the east to serve")
    wait_until(lambda: group.status("west").get("promotable"), "an image")
