"""Open bugs that lose data or give a wrong answer, on real processes."""

import struct
import time

import nbd

from drills import write_and_replicate
from expected import shows
from harness import Lab
from test_disks import wait_for_problem
from test_reconnect import raw_connection
from test_two_images import await_newest_image

BLOCK, MIB = 4096, 1 << 20
OLD, NEW = b"old " * 1024, b"new " * 1024


def read(lab: Lab, site: str, volume: str, offset: int = 0, length: int = BLOCK) -> bytes | None:
    """None if the site refuses."""
    try:
        return bytes(lab.connect(site, volume).pread(length, offset))
    except (KeyError, nbd.Error):
        return None


@shows("W20: a proxy can deliver the write of a dead client after its successor has read.")
def test_a_delayed_write_over_tcp_does_not_change_what_a_successor_has_read(lab: Lab) -> None:
    lab.up(hosts=1, set="nodes.east-0.nbd_address=0.0.0.0:10809")
    with raw_connection(lab.exports("east")["db000.data"]) as proxy:
        write = struct.pack(">IHHQQI", 0x25609513, 1, 1, 7, 0, BLOCK) + OLD
        proxy.sendall(write[:BLOCK // 2])
        first = read(lab, "east", "db000.data")
        proxy.sendall(write[BLOCK // 2:])
        proxy.makefile("rb").read(16)
    assert read(lab, "east", "db000.data") == first


@shows("W33: a deposed source that starts with the link down takes writes.")
def test_a_deposed_source_that_starts_unheard_does_not_serve(lab: Lab) -> None:
    lab.up(volume_size="32MiB")
    lab.link("down")
    lab.kill("east")
    lab.promote()
    lab.start("east")
    time.sleep(10)
    assert not lab.status("east")["serving"]


@shows("W35: `restore --yes` keeps a write that depended on a lost one.")
def test_a_restore_keeps_no_write_that_depends_on_a_lost_one(lab: Lab) -> None:
    lab.up(volume_size="32MiB", set="replication.mirrors=off")
    lab.isolate_source()
    lab.connect("east", "db000.log").pwrite(NEW, 0)
    lab.connect("east", "db001.data").pwrite(NEW, 0)
    lab.wipe("east-0")
    lab.link("up")
    lab.start("east-0")
    wait_for_problem(lab, "east", "knows of writes that it lacks")
    lab.tidemark("restore", site="east", yes=True)
    has_first, has_second = (read(lab, "east", name) == NEW for name in ("db000.log", "db001.data"))
    assert has_first or not has_second


@shows("R4p: a blank copy of a detached shard is promoted, and overwrites the only image.")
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


@shows("R4q: a promotion forgets the second copy of a shard that was left behind.")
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
