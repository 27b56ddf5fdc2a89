"""What an answer means and waits for: power cuts, a bad sector, and a log that nobody reads."""

import fcntl
import os
import signal
import subprocess

import pytest

from engines.machine import Machine
from harness import BIN, wait_until
from harness.programs import words
from steps import await_volume


def read_back(lab, volume, length):
    return await_volume(lab, "east", volume).pread(length, 0)


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_plain_writes_survive_a_power_cut(lab, file_system):
    lab.up(hosts=1, no_replication=True, disks=file_system, disk_size="512MiB")
    volume, written = lab.connect("east", "db000.log"), b""
    for length in [2700] * 40 + [1 << 20, 1, 8192]:
        volume.pwrite(data := os.urandom(length), len(written))
        written += data
    lab.power_cut("east-0")
    lab.start("east-0")
    assert read_back(lab, "db000.log", len(written)) == written


def test_power_returns_though_a_container_has_kept_the_old_mount(lab):
    lab.up(hosts=1, no_replication=True, disks="xfs", disk_size="512MiB")
    lab.connect("east", "db000.log").pwrite(b"mail", 0)
    with Machine(lab):
        lab.power_cut("east-0")
    lab.start("east-0")
    assert read_back(lab, "db000.log", 4) == b"mail"


def write_and_lose_power(lab, data):
    """Before a checkpoint can make the journal's record needless."""
    pid = lab.members()["east-0"]["pid"]
    lab.connect("east", "db000.log").pwrite(data, 0)
    os.kill(pid, signal.SIGSTOP)
    lab.power_cut("east-0")


@pytest.mark.parametrize("length", [2700, 1 << 19])
def test_bad_sector_in_the_last_sync_is_mended(lab, length):
    lab.up(hosts=1, no_replication=True, disks="ext4", disk_size="512MiB")
    written = os.urandom(length)
    write_and_lose_power(lab, written)
    with open(lab.dir / "data" / "east-0" / "shards" / "mbx000" / "journal", "r+b") as journal:
        sector = journal.read().index(written[:16]) // 4096
        os.pwrite(journal.fileno(), os.urandom(4096), sector * 4096)
    lab.start("east-0")
    assert read_back(lab, "db000.log", length) == written
    wait_until(lambda: "mended a sector" in lab.log("east-0"), "the warning")


def spoil_two_sectors(lab, written, copies):
    with open(lab.dir / "data" / "east-0" / "shards" / "mbx000" / "journal", "r+b") as journal:
        content, at = journal.read(), -1
        for _ in range(copies):
            at = content.index(written[:16], at + 1)
            os.pwrite(journal.fileno(), os.urandom(8192), at // 4096 * 4096)


def test_wide_damage_in_a_small_last_sync_is_mended(lab):
    lab.up(hosts=1, no_replication=True, disks="ext4", disk_size="512MiB")
    written = os.urandom(16384)
    write_and_lose_power(lab, written)
    spoil_two_sectors(lab, written, copies=1)
    lab.start("east-0")
    assert read_back(lab, "db000.log", len(written)) == written


@pytest.mark.parametrize("length, copies", [(16384, 2), (1 << 18, 1)])
def test_wide_damage_in_the_last_sync_stops_the_shard(lab, length, copies):
    lab.up(hosts=1, no_replication=True, disks="ext4", disk_size="512MiB")
    written = os.urandom(length)
    if copies == 1:
        write_and_lose_power(lab, written)
    else:  # Only the witness can then tell it from a tear.
        witness = lab.dir / "data" / "east-0" / "shards" / "mbx000" / "witness"
        lab.connect("east", "db000.log").pwrite(written, 0)
        wait_until(lambda: witnessed(witness) > length, "the witness's word")
        lab.kill("east-0")
    spoil_two_sectors(lab, written, copies)
    lab.start("east-0")
    wait_until(lambda: "is damaged" in str(lab.status("east")["problems"]), "the refusal")
    assert not lab.status("east")["serving"]


def witnessed(witness):
    words = witness.read_bytes()
    return max(int.from_bytes(words[at + 8:at + 16], "little") for at in (0, 8192))


def test_log_that_nobody_reads_delays_neither_a_write_nor_a_stop(group):
    group.init()
    group.start()
    group.kill("east-0")
    unread, log = os.pipe()
    os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
    line = words(BIN / "tidemark", "node", config=group.etc("east-0") / "cluster.toml",
                 name="east-0")
    with open(unread), open(log, "w"), subprocess.Popen(line, stderr=log) as node:
        try:
            wait_until(lambda: group.status("east")["serving"], "the east to serve")
            for volume in group.tidemark("exports", site="east").stdout.split()[::2]:
                group.connect("east", volume).pwrite(b"mail", 0)
            node.terminate()
            assert node.wait(30) == 0
        finally:
            node.kill()
