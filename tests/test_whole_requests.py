"""No cut holds part of a request."""

import pytest

from drills import connect, start_drill
from harness import Lab, wait_until
from steps import MIB, small_lab

WRITER = """
for n in range(10 ** 6):
    h.pwrite(bytes([1 + n % 255]) * (8 << 20), 0)
    if n % 4 == 3:
        h.zero(8 << 20, 0, nbd.CMD_FLAG_NO_HOLE)
"""


@pytest.mark.parametrize("journal_size", ["1MiB", "8MiB"])
def test_cuts_go_on_under_large_requests_and_tear_none(lab: Lab, journal_size: str) -> None:
    small_lab(lab, hosts=1, journal_size=journal_size)
    lab.wait_until_replicated()
    lab.spawn("writer", "/usr/bin/python3", "-m", "nbd", "--uri", lab.exports("east")["db000.data"],
              "--command", WRITER)
    seen = set()

    def has_seen_enough_images() -> bool:
        image = connect(start_drill(lab)["db000.data"]).pread(8 * MIB, 0)
        if image.count(image[0]) != len(image):
            pytest.fail(f"the image holds {set(image)}")
        lab.tidemark("drill", "stop", site="west", yes=True)
        seen.add(image[0])
        return len(seen) >= 6
    wait_until(has_seen_enough_images, "the recovery point to move", 240)
