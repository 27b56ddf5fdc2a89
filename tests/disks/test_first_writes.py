"""Scattered first writes to a large sparse volume leave ext4 its free space (N168)."""

import os
import re
from pathlib import Path

from harness import Lab, wait_until

PAGE, PAGES = 8192, 500
SHARD, VOLUME = "mbx000", "db000.data"


def bytes_set_aside(file: Path) -> int:
    """What `df` calls free, and ext4's allocator does not."""
    device = file.stat().st_dev
    name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
    groups = Path(f"/proc/fs/ext4/{name}/mb_groups").read_text()
    unclaimed = sum(map(int, re.findall(r"(?m)^#\d+ *: *(\d+)", groups)))
    space = os.statvfs(file)
    return (space.f_bfree - unclaimed) * space.f_frsize


def test_ext4_sets_no_space_aside_around_scattered_pages(lab: Lab) -> None:
    lab.up(hosts=1, standby_nodes=1, databases=1, volume_size="1TiB", journal_size="2MiB",
           disks="ext4")
    volume = lab.connect("east", VOLUME)
    for page in range(PAGES):
        volume.pwrite(os.urandom(PAGE), page << 30)
    files = [lab.volume_file(node, SHARD, VOLUME) for node in ("east-0", "west-0")]
    wait_until(lambda: all(file.stat().st_blocks * 512 >= PAGES * PAGE for file in files),
               "every page")
    for file in files:
        with file.open("rb") as opened:
            os.fsync(opened.fileno())
        assert bytes_set_aside(file) < PAGES << 20  # It was 8 MiB for each.
