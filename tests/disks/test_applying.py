"""A standby that is far behind saves old content and writes its volumes at the same time."""

import random
import time
from functools import partial

import nbd
import pytest

from harness import Lab, wait_until
from harness.client import Client

PAGE = 8192
SIZE = 24 << 20
VOLUMES = "db000.data", "db000.log"


def scatter(lab: Lab, rng: random.Random, images: dict[str, bytearray], pages: int) -> None:
    clients = {name: lab.connect("east", name) for name in VOLUMES}
    for _ in range(pages):
        name, length = rng.choice(VOLUMES), rng.choice([PAGE, PAGE, PAGE, 2700])
        offset = rng.randrange(SIZE // length) * length
        images[name][offset:offset + length] = data = rng.randbytes(length)
        clients[name].pwrite(data, offset)


def differing(uris: dict[str, str], images: dict[str, bytes]) -> list[str]:
    return [name for name, image in images.items() if Client(uris[name]).pread(SIZE, 0) != image]


def snapshot_uris(lab: Lab, name: str) -> dict[str, str]:
    lines = lab.tidemark("snapshot", "exports", name, site="west").stdout.splitlines()
    return dict(line.split(" ", 1) for line in lines)


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_power_cuts_in_a_drain_leave_snapshots_and_image(lab: Lab, file_system: str) -> None:
    rng = random.Random()
    lab.up(hosts=1, databases=1, standby_nodes=1, volume_size=SIZE, journal_size="64MiB",
           disks=file_system, disk_size="1GiB", rtt="2ms")
    images = {name: bytearray(rng.randbytes(SIZE)) for name in VOLUMES}
    for name, image in images.items():
        lab.connect("east", name).pwrite(bytes(image), 0, nbd.CMD_FLAG_FUA)
    snapshots = {}
    for name in "mon", "tue", "wed":
        lab.wait_until_replicated()
        lab.tidemark("snapshot", "create", name, site="west")
        snapshots[name] = {volume: bytes(image) for volume, image in images.items()}
        lab.isolate_source()
        scatter(lab, rng, images, 4000)
        written = lab.volume_file("west-0", "mbx000", VOLUMES[0]).stat
        before = written().st_mtime_ns
        lab.link("up")
        deadline = time.monotonic() + 60
        while written().st_mtime_ns == before:
            assert time.monotonic() < deadline, "nothing is applied"
            time.sleep(0.001)
        lab.power_cut("west-0")
        lab.start("west-0")
    lab.wait_until_replicated()
    for name, expected in snapshots.items():
        assert not differing(wait_until(partial(snapshot_uris, lab, name), name), expected)
    lab.kill("east")
    lab.promote()
    assert not differing(lab.exports("west"), {name: bytes(one) for name, one in images.items()})
