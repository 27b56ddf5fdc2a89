"""Open bugs of a disk that is full, or nearly so, on real processes."""

import os
import re
import time
from pathlib import Path

from drills import write_and_replicate
from expected import may_show, promise, shows
from harness import Lab, run, wait_until
from steps import BLOCK, MAIL, MIB, small_lab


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
