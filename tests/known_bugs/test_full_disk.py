"""Open bugs of a disk that is full, or nearly so, on real processes."""

import os
import random
import re
import shutil
import time
from pathlib import Path

import nbd

from drills import write_and_replicate
from expected import may_show, promise, shows
from harness import Lab, run, wait_until
from steps import BLOCK, MAIL, MIB, small_lab
from test_two_images import await_newest_image


@shows("K49: a trim larger than the free space leaves the whole image unpromotable.")
def test_a_trim_larger_than_the_free_space_leaves_the_whole_image_promotable(lab: Lab) -> None:
    lab.up(databases=2, volume_size="128MiB", journal_size="8MiB", disk_size="512MiB",
           set="replication.mirrors=off")
    volume = lab.connect("east", "db000.data")
    for offset in range(0, 128 * MIB, 16 * MIB):
        volume.pwrite(os.urandom(16 * MIB), offset)
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    lab.kill("east-1")
    await_newest_image(lab)
    wait_until(lambda: not list(lab.dir.glob("data/west-*/shards/*/staging/*")), "staging to drain")
    for node in "west-0", "west-1":
        with (lab.dir / "data" / node / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(file.name).free - 96 * MIB)
    volume.trim(128 * MIB, 0)
    time.sleep(20)
    lab.kill("east")
    with promise():
        lab.promote(image="whole")


@shows("N36: with a journal that shares its blocks, a full disk fails writes.")
def test_a_journal_that_was_copied_fails_no_write_on_a_full_disk(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, volume_size="8MiB", journal_size="16MiB", disks="xfs",
              disk_size="512MiB")
    write_and_replicate(lab, os.urandom(MIB))
    lab.stop("east-0")
    run("cp", "-a", lab.dir / "data/east-0/shards", lab.dir / "data/east-0/shards.old")
    lab.start("east-0")
    lab.wait()
    volume = lab.connect("east", "db000.data")
    lab.fill("east-0")
    end = time.monotonic() + 40
    with promise():
        while time.monotonic() < end:
            page = nbd.Buffer.from_bytearray(bytearray(os.urandom(BLOCK)))
            write = volume.aio_pwrite(page, random.randrange(2048) * BLOCK)
            # It may wait for space.
            while not volume.aio_command_completed(write) and time.monotonic() < end:
                volume.poll(50)


@shows("N59: a source node cannot start on a full XFS.")
def test_a_source_node_starts_on_a_full_xfs(lab: Lab) -> None:
    small_lab(lab, hosts=1, disks="xfs", disk_size="320MiB")
    write_and_replicate(lab, MAIL)
    lab.fill("east-0")
    lab.stop("east-0")
    with promise():
        lab.start("east-0")
        wait_until(lambda: run("nbdinfo", "--size", lab.exports("east")["db000.data"]), "it", 20)
        assert lab.connect("east", "db000.data").pread(BLOCK, 0) == MAIL


@may_show("N49: on a full disk, a source copies its whole journal into memory.")
def test_a_full_disk_does_not_put_the_journal_in_memory(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, volume_size="64MiB", journal_size="896MiB",
              disk_size="2GiB")
    status = Path(f"/proc/{lab.members()['east-0']['pid']}/status")

    def memory() -> int:
        return int(re.findall(r"RssAnon:\s*(\d+)", status.read_text())[0]) * 1024
    volume, before = lab.connect("east", "db000.data"), memory()
    lab.fill("east-0")
    for number in range(768):
        volume.pwrite(os.urandom(MIB), number % 64 * MIB)
    time.sleep(3)
    with promise():
        assert memory() - before <= (440 + 72) * MIB  # For a shard, and for all clients.


@may_show("N70: freeing the space that status asks for is not enough.")
def test_the_space_that_status_asks_for_is_enough(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, volume_size="256MiB", disk_size="512MiB")
    volume = lab.connect("east", "db000.data")
    lab.link("down")
    for number in range(200):
        volume.pwrite(os.urandom(MIB), number * MIB)
    lab.fill("west-0")
    lab.link("up")
    time.sleep(3)
    number, unit = wait_until(lambda: re.findall(r"free ([\d.]+) (\w?)B", str(lab.status("west"))),
                              "status to ask for space")[-1]
    ballast = lab.dir / "data/west-0/ballast"
    asked = int(float(number) * 1.01 * 1000 ** " kMG".index(unit or " ")) + BLOCK
    os.truncate(ballast, max(0, ballast.stat().st_size - asked))
    with promise():
        lab.wait_until_replicated(timeout=20)
