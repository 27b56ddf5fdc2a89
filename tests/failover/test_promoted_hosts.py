"""A promoted site loses and drains hosts, with no other site in sight."""

import signal

from harness import Lab, wait_until
from steps import LOCAL_COPIES, is_served_by, small_lab


def test_a_lost_host_is_handed_over_and_gets_its_shard_back_before_the_rejoin(lab: Lab) -> None:
    small_lab(lab, standby_nodes=3, set=LOCAL_COPIES)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    load = lab.start_load("west", rate=300, duration="10min")
    lab.wait_until_movable("west")

    lab.wipe("west-0")
    wait_until(lambda: is_served_by(lab, "west-1"), "the handover")
    lab.start("west-0")
    lab.wait_until_movable("west")
    lab.tidemark("move", "west-0", site="west", home=True, yes=True)
    lab.tidemark("move", "mbx001", site="west", yes=True)
    assert is_served_by(lab, "west-0")
    lab.wait_for_status("west", serving=True)
    load.send_signal(signal.SIGINT)
    assert load.wait() == 0, lab.log("load")
    lab.check("west", expect_all=True)

    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    wait_until(lambda: lab.tidemark("rejoin", site="east", yes=True), "the rejoin")
    lab.wait_until_replicated("east")
    lab.kill("west")
    lab.promote("east")
    lab.check("east", expect_all=True)
