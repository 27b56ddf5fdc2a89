"""An open bug of a standby whose disk is nearly full, on real processes."""

import os
import shutil
import time

from expected import shows
from harness import Lab, wait_until
from test_two_images import await_newest_image

MIB = 1 << 20


@shows("R4k: a trim larger than the free space leaves the whole image unpromotable.")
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
    lab.promote(image="whole")
