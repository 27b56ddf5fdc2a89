"""Each standby copy's past has lost another block. Between them they still have all of it."""

import os

import pytest

from drills import next_point
from harness import Lab
from disks.test_mending import (BLOCK, MAIL, MIB, SPOT, VOLUME, path_on, push_out_of_journals, read,
                                up, wait_until_on_disk, write_to_rest)

SPOTS = {"west-0": SPOT, "west-1": SPOT + 9 * BLOCK}


def write_into_each_spot(lab: Lab) -> None:
    content = bytearray(MAIL)
    disk = lab.connect("east", VOLUME)
    for spot in SPOTS.values():
        content[spot:spot + 512] = os.urandom(512)
        disk.pwrite(bytes(content[spot:spot + 512]), spot)
    disk.shutdown()
    push_out_of_journals(lab)
    wait_until_on_disk(lab, bytes(content))


@pytest.mark.parametrize("rots", ["at once", "after a small write"])
def test_a_promotion_into_the_past_takes_each_block_from_the_copy_that_has_it(
        lab: Lab, rots: str) -> None:
    up(lab, "history.window=10min", "history.interval=1s")
    before = next_point(lab)
    if rots == "after a small write":
        write_into_each_spot(lab)
    for node, spot in SPOTS.items():
        with open(path_on(lab, node), "r+b") as file:
            file.seek(spot + 777)
            file.write(bytes([MAIL[spot + 777] ^ 4]))
    write_to_rest(lab, os.urandom(len(MAIL)))
    lab.kill("east")
    lab.tidemark("promote", site="west", yes=True, at=before)
    assert read(lab, "west") == MAIL
    log = lab.connect("west", "db000.log")
    for _ in range(12):  # The owner's journal has the block, until this pushes it out.
        log.pwrite(os.urandom(MIB), 0)
    wait_until_on_disk(lab, MAIL, list(SPOTS))
