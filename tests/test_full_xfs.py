"""A source whose XFS another program has filled."""

import os

from drills import write_and_replicate
from harness import Lab, run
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
