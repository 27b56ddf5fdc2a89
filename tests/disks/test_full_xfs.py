"""A source whose XFS another program has filled."""

import os

from drills import write_and_replicate
from harness import Lab, run, wait_until
from steps import BLOCK, MAIL, MIB, small_lab


def test_a_start_parts_the_journal_from_its_copy(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, disks="xfs", disk_size="512MiB")
    for _ in range(2):  # Round the ring.
        write_and_replicate(lab, os.urandom(5 * MIB))
    lab.stop("east-0")
    shards = lab.dir / "data/east-0/shards"
    run("cp", "-a", "--reflink=always", shards, shards.with_suffix(".old"))
    assert "shared" in run("filefrag", "-v", shards / "mbx000/journal").stdout
    lab.start("east-0")
    lab.wait()
    assert "shared" not in run("filefrag", "-v", shards / "mbx000/journal").stdout
    lab.fill("east-0")
    volume = lab.connect("east", "db000.data")
    for block in range(100):
        volume.pwrite(MAIL, block * BLOCK)


def test_a_journal_that_was_copied_in_use_fails_no_write(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, disks="xfs", disk_size="512MiB")
    write_and_replicate(lab, os.urandom(MIB))
    run("cp", "-a", lab.dir / "data/east-0/shards/mbx000/journal", lab.dir / "data/east-0/copy")
    volume = lab.connect("east", "db000.data")
    lab.fill("east-0")
    for block in range(500):  # The journal has room for these.
        volume.pwrite(os.urandom(BLOCK), block * BLOCK)


def test_a_write_to_shared_blocks_waits_for_room(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, disks="xfs", disk_size="512MiB")
    write_and_replicate(lab, MAIL)
    volume, folder = lab.connect("east", "db000.data"), lab.dir / "data/east-0"
    lab.pause("east-0")
    run("cp", "-a", folder / "shards/mbx000/journal", folder / "copy")
    os.truncate(folder / "reserve-for-start", 0)
    lab.fill("east-0")
    lab.resume("east-0")
    write = volume.aio_pwrite(MAIL, BLOCK)
    wait_until(lambda: "disk is full" in str(lab.status("east")["problems"]), "the write to wait")
    (folder / "copy").unlink()
    while not volume.aio_command_completed(write):
        assert volume.poll(30_000)
    assert volume.pread(BLOCK, BLOCK) == MAIL


def test_a_source_node_starts_on_a_full_xfs(lab: Lab) -> None:
    small_lab(lab, hosts=1, disks="xfs", disk_size="320MiB")
    write_and_replicate(lab, MAIL)
    lab.fill("east-0")
    lab.stop("east-0")
    lab.start("east-0")
    wait_until(lambda: run("nbdinfo", "--size", lab.exports("east")["db000.data"]), "it", 20)
    assert lab.connect("east", "db000.data").pread(BLOCK, 0) == MAIL
