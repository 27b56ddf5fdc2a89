"""Open bugs that lose data or give a wrong answer, on real processes."""

import os
import time
from collections.abc import Callable

import nbd

from drills import write_and_replicate
from expected import shows
from harness import Lab, wait_until
from test_two_images import await_newest_image

BLOCK, MIB = 4096, 1 << 20
OLD, NEW = b"old " * 1024, b"new " * 1024


def read(lab: Lab, site: str, volume: str, offset: int = 0, length: int = BLOCK) -> bytes | None:
    """None if the site refuses."""
    try:
        return bytes(lab.connect(site, volume).pread(length, offset))
    except (KeyError, nbd.Error):
        return None


def start_and_let_serve(lab: Lab, member: str) -> None:
    lab.start(member)
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline and not lab.status("east")["serving"]:
        time.sleep(0.1)


@shows("W31: a source that cannot hear its standby gives a lag for an image that is lost.")
def test_the_lag_is_unknown_once_the_standby_has_lost_a_shard_unheard(lab: Lab) -> None:
    lab.up(volume_size="32MiB")
    write_and_replicate(lab, OLD)
    written = time.monotonic()
    time.sleep(5)
    lab.link("down")
    lab.wipe("west-0", "west-1")
    age, lag = time.monotonic() - written, lab.status("east")["lag_seconds"]
    assert lag is None or lag >= age


@shows("R4a: two bad sectors in a journal's last sync drop an answered write in silence.")
def test_two_bad_sectors_in_the_last_sync_are_mended_or_refused(lab: Lab) -> None:
    lab.up(hosts=1, no_replication=True, disks="ext4", disk_size="512MiB")
    written = os.urandom(4 * BLOCK)
    lab.connect("east", "db000.log").pwrite(written, 0)
    lab.power_cut("east-0")
    with open(lab.dir / "data/east-0/shards/mbx000/journal", "r+b") as journal:
        sector = journal.read().index(written[BLOCK:BLOCK + 16]) // BLOCK
        os.pwrite(journal.fileno(), os.urandom(2 * BLOCK), sector * BLOCK)
    start_and_let_serve(lab, "east-0")
    assert read(lab, "east", "db000.log", 0, len(written)) in (written, None)


@shows("R4f: a kept file that is deleted goes unnoticed, and the whole image is gone with it.")
def test_a_deleted_kept_file_is_noticed_or_does_no_harm(lab: Lab) -> None:
    lab.up(volume_size="32MiB", set="replication.mirrors=off")
    write_and_replicate(lab, OLD)
    lab.kill("east-1")
    await_newest_image(lab)
    lab.connect("east", "db000.data").pwrite(NEW, 0)
    wait_until(lambda: len(list(lab.dir.glob("data/west-*/shards/mbx000/kept/*"))) == 2, "layers")
    time.sleep(3)
    for kept in lab.dir.glob("data/west-*/shards/mbx000/kept/*"):
        kept.unlink()
    time.sleep(10)
    lab.kill("east")
    if lab.status("west")["promotable"]:
        lab.promote(image="whole")
        assert read(lab, "west", "db000.data") == OLD


@shows("W5: a standby node serves a promoted trial's folder that has no stamp, as one of 0.1.0.")
def test_a_trials_folder_with_no_stamp_is_not_served(make_lab: Callable[[], Lab]) -> None:
    trial, lab = make_lab(), make_lab()
    trial.up(volume_size="4MiB")
    write_and_replicate(trial, OLD)
    trial.wait_until_on_every_copy()
    trial.promote()
    trial.kill("all")
    lab.up(volume_size="4MiB")
    lab.kill("west-0")
    folder = lab.dir / "data/west-0"
    folder.rename(lab.scratch / "own")
    (trial.dir / "data/west-0").rename(folder)
    for stamp in "owner", "shards/.owner", "config":
        (folder / stamp).unlink()
    lab.start("west-0", check=False)
    time.sleep(10)
    assert read(lab, "west", "db000.data") != OLD
