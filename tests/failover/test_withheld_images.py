"""A promotion keeps the last image of a shard that its cut lacks."""

import time

from drills import write_and_replicate
from harness import Lab
from disks.test_disks import wait_for_problem
from recovery.test_restore import read
from failover.test_two_images import await_newest_image

BLOCK, MIB = 4096, 1 << 20
OLD = b"old " * 1024


def test_a_promotion_spares_the_only_image_of_a_detached_shard(lab: Lab) -> None:
    lab.up(volume_size="4MiB", set="replication.mirrors=off")
    write_and_replicate(lab, OLD, volume="db001.data")
    lab.wait_until_on_every_copy()
    lab.wipe("east-1")
    await_newest_image(lab)
    lab.tidemark("detach", "mbx001", site="east", yes=True)
    lab.kill("west-1")
    lab.wipe("west-0")
    lab.start("west-0")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote(check=False)
    lab.start("west-1")
    time.sleep(15)
    files = lab.dir.glob("data/west-*/shards/mbx001/**/db001.data*")
    assert any(OLD in file.read_bytes() for file in files if file.is_file())


def test_a_withheld_shard_outlasts_its_owners_disk_just_after_a_promotion(lab: Lab) -> None:
    lab.up(volume_size="64MiB", set="replication.mirrors=off")
    for offset in 0, 32 * MIB:
        write_and_replicate(lab, OLD * (32 * MIB // BLOCK), offset, "db001.data")
    lab.wait_until_on_every_copy()
    lab.kill("east-1")
    await_newest_image(lab)
    lab.kill("east")
    lab.promote(image="newest")
    lab.wipe("west-1")
    lab.start("west-1")
    wait_for_problem(lab, "west", "tidemark restore")
    lab.tidemark("restore", site="west", yes=True, without_standby=True)
    assert read(lab, "west", "db001.data@stale") == OLD
