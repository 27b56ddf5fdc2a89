"""A promoted site goes back to a point of its own, with no other site in sight."""

import nbd

from drills import next_point
from harness import Lab
from steps import HISTORY, LOCAL_COPIES, is_served_by, small_lab


def test_an_heir_rolls_back_to_a_point_from_after_the_promotion(lab: Lab) -> None:
    small_lab(lab, standby_nodes=3, set=LOCAL_COPIES + HISTORY)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    lab.connect("west", "db000.data").pwrite(b"the mail", 0, nbd.CMD_FLAG_FUA)
    point = next_point(lab)
    lab.connect("west", "db000.data").pwrite(b"a mishap", 0, nbd.CMD_FLAG_FUA)

    lab.wait_until_movable("west")
    lab.tidemark("move", "west-0", site="west", yes=True)
    assert is_served_by(lab, "west-1")
    lab.wait_until_movable("west")
    lab.tidemark("rollback", "db000", site="west", at=point, yes=True)
    assert lab.connect("west", "db000.data").pread(8, 0) == b"the mail"
