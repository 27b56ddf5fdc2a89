"""A copy that missed some writes costs what it missed, not the size of its volumes.

To measure that at another size, run it with TIDEMARK_COMPARE_MIB=4000 and pytest -s.
"""

import filecmp
import os
import random
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Lab, run, wait_until

SIZE = int(os.environ.get("TIDEMARK_COMPARE_MIB", "128")) << 20
PAGE = 4096
NODES = ["east-0", "east-1", "west-0", "west-1"]


def scatter(lab: Lab, site: str, seed: int) -> None:
    draw, volume = random.Random(seed), lab.connect(site, "db000.data")
    for _ in range(100):
        volume.pwrite(draw.randbytes(PAGE), draw.randrange(SIZE // PAGE) * PAGE)
    volume.shutdown()


def bytes_read(lab: Lab) -> dict[int, int]:
    """By each node's process."""
    members = lab.members()
    pids = [members[node]["pid"] for node in NODES]
    return {pid: int(Path(f"/proc/{pid}/io").read_text().split()[1]) for pid in pids}


def leave_behind(lab: Lab, stale: str, current: str) -> None:
    lab.stop(stale)
    scatter(lab, "east", 1)
    lab.wait_until_replicated()
    lab.stop(current)


def partner_forgot_what_it_missed(lab: Lab) -> str:
    leave_behind(lab, "west-1", "west-0")
    lab.start("west-0", "west-1")
    return "west"


def source_reaches_only_the_stale_copy(lab: Lab) -> str:
    leave_behind(lab, "west-0", "west-1")
    lab.start("west-0")
    lab.wait_until_replicated()
    lab.start("west-1")
    return "west"


def switchover_back(lab: Lab) -> str:
    lab.tidemark("switchover", site="east", yes=True)
    scatter(lab, "east", 2)
    return "west"


@pytest.mark.parametrize(
    "event", [partner_forgot_what_it_missed, source_reaches_only_the_stale_copy, switchover_back])
def test_copies_become_equal_without_being_read(lab: Lab, event: Callable[[Lab], str]) -> None:
    lab.up(hosts=2, databases=2, volume_size=SIZE, journal_size="4MiB")
    run("fio", "--name=fill", "--ioengine=nbd", f"--uri={lab.exports('east')['db000.data']}",
        "--rw=write", "--bs=256k", "--iodepth=4", "--refill_buffers=1", f"--size={SIZE}")
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    if event is switchover_back:  # The first one has a whole second copy to make.
        lab.tidemark("switchover", site="west", yes=True)
        lab.wait_until_on_every_copy("east")

    def are_equal() -> bool:
        first, *others = (next(lab.dir.glob(f"data/{node}/shards/*/volumes/db000.data"))
                          for node in ("east-0", "west-0", "west-1"))
        filecmp.clear_cache()
        return all(filecmp.cmp(first, other, shallow=False) for other in others)
    wait_until(are_equal, "the first content to reach every volume file")

    before, began = bytes_read(lab), time.monotonic()
    standby = event(lab)
    lab.wait_until_replicated(standby)
    lab.wait_until_on_every_copy(standby)
    read = sum(count - before.get(pid, 0) for pid, count in bytes_read(lab).items())
    print(f"{event.__name__}: {time.monotonic() - began:.1f} s, {read / 1e6:.1f} MB read")
    assert read < SIZE
    wait_until(are_equal, "the copies to be equal")
