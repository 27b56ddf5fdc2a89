"""No cut holds part of a request."""

import nbd
import pytest

from drills import connect, start_drill
from harness import Lab, wait_until
from steps import MIB, small_lab

WRITER = """
length = h.get_block_size(nbd.SIZE_MAXIMUM)
for n in range(10 ** 6):
    h.pwrite(bytes([1 + n % 255]) * length, 1)
    if n % 4 == 3:
        h.zero(length, 1, nbd.CMD_FLAG_NO_HOLE if n % 8 == 3 else 0)
"""


@pytest.mark.parametrize("journal_bytes", [MIB, 32 * MIB])
def test_cuts_go_on_under_large_requests_and_tear_none(lab: Lab, journal_bytes: int) -> None:
    small_lab(lab, hosts=1, journal_size=f"{journal_bytes // MIB}MiB")
    lab.wait_until_replicated()
    lab.spawn("writer", "/usr/bin/python3", "-m", "nbd", "--uri", lab.exports("east")["db000.data"],
              "--command", WRITER)
    seen = set()

    def has_seen_enough_images() -> bool:
        image = connect(start_drill(lab)["db000.data"]).pread(journal_bytes // 4, 1)
        if image.count(image[0]) != len(image):
            pytest.fail(f"the image holds {set(image)}")
        lab.tidemark("drill", "stop", site="west", yes=True)
        seen.add(image[0])
        return len(seen) >= 6
    wait_until(has_seen_enough_images, "the recovery point to move", 240)


def test_cuts_go_on_and_tear_no_write_that_waits_for_a_full_disk(lab: Lab) -> None:
    small_lab(lab, hosts=2, standby_nodes=1, volume_size="64MiB", disk_size="400MiB")
    lab.wait_until_replicated()
    lab.fill("east-0")
    lab.spawn("writer", "qemu-io", "-f", "raw", "-c", "write 0 32M",
              lab.exports("east")["db000.data"])
    wait_until(lambda: "disk is full" in str(lab.status("east")["problems"]), "the write to wait")
    cut = lab.status("west")["committed_cut"]
    wait_until(lambda: lab.status("west")["committed_cut"] > cut + 10, "more cuts")
    image = connect(start_drill(lab)["db000.data"]).pread(32 * MIB, 0)
    length = lab.connect("east", "db000.data").get_block_size(nbd.SIZE_MAXIMUM)
    assert image.count(0) % length == 0
