"""An open bug of a journal that shares its blocks."""

import os

from drills import write_and_replicate
from expected import may_show, promise
from harness import Lab, run
from steps import BLOCK, MIB, small_lab


@may_show("N36: a journal that was copied while its node ran fails writes on a full disk.")
def test_a_journal_that_was_copied_in_use_fails_no_write(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, disks="xfs", disk_size="512MiB")
    write_and_replicate(lab, os.urandom(MIB))
    run("cp", "-a", lab.dir / "data/east-0/shards/mbx000/journal", lab.dir / "data/east-0/copy")
    volume = lab.connect("east", "db000.data")
    lab.fill("east-0")
    with promise():
        for block in range(500):  # The journal has room for these.
            volume.pwrite(os.urandom(BLOCK), block * BLOCK)
