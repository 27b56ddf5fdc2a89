"""An owner that has lost its own site, but reaches the standby."""

from contextlib import suppress

import nbd

from harness import Lab, wait_until
from steps import LOCAL_COPIES, MAIL, MIB, await_volume, is_served_by, small_lab

FLOOD_BYTES = 7 * MIB  # Most of a journal.


def flood(volume: nbd.NBD) -> None:
    """Returns once the node has been sent it all, or takes no more."""
    with suppress(nbd.Error):
        for offset in range(MIB, MIB + FLOOD_BYTES, MIB):
            volume.aio_pwrite(b"x" * MIB, offset)
        while volume.aio_get_direction() & nbd.AIO_DIRECTION_WRITE and volume.poll(1000):
            pass


def test_writes_that_it_cannot_answer_neither_bar_its_heir_nor_reach_the_image(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    lab.wait_until_movable()
    volume = lab.connect("east", "db000.data")
    site = [name for name in lab.members() if name.startswith("east-") and name != "east-0"]
    lab.part(site, ["east-0"])  # In this order it loses them all at once.
    flood(volume)

    wait_until(lambda: is_served_by(lab, "east-1"), "the handover")
    lab.kill("east-0")
    await_volume(lab, "east", "db000.data").pwrite(MAIL, 0)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    image = await_volume(lab, "west", "db000.data")
    assert image.pread(len(MAIL), 0) == MAIL
    assert b"x" not in image.pread(FLOOD_BYTES, MIB)
