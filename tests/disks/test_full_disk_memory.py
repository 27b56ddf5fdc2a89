"""A source's memory while its disk is full."""

import os
import re
import time
from pathlib import Path

from harness import Lab
from steps import MIB, small_lab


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
    assert memory() - before <= (440 + 72) * MIB  # For a shard, and for all clients.
