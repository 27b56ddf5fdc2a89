"""Open bugs that lose data or give a wrong answer, on real processes."""

import struct
import time
from collections.abc import Callable

import nbd

from drills import write_and_replicate
from expected import shows
from harness import Lab
from test_reconnect import raw_connection

BLOCK, MIB = 4096, 1 << 20
OLD, NEW = b"old " * 1024, b"new " * 1024


def read(lab: Lab, site: str, volume: str, offset: int = 0, length: int = BLOCK) -> bytes | None:
    """None if the site refuses."""
    try:
        return bytes(lab.connect(site, volume).pread(length, offset))
    except (KeyError, nbd.Error):
        return None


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


@shows("W20: over TCP, the write of a client that has died can land after its successor has read.")
def test_a_delayed_write_over_tcp_does_not_change_what_a_successor_has_read(lab: Lab) -> None:
    lab.up(hosts=1, set="nodes.east-0.nbd_address=0.0.0.0:10809")
    with raw_connection(lab.exports("east")["db000.data"]) as dead:
        write = struct.pack(">IHHQQI", 0x25609513, 1, 1, 7, 0, BLOCK) + OLD
        dead.sendall(write[:BLOCK // 2])
        first = read(lab, "east", "db000.data")
        dead.sendall(write[BLOCK // 2:])
        dead.recv(16)
    assert read(lab, "east", "db000.data") == first
