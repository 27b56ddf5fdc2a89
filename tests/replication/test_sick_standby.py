"""One standby machine is sick. The recovery point moves on, on the sound copies."""

import pytest

from harness import wait_until
from replication.test_copies import await_two_copies


@pytest.mark.parametrize("sickness, complaint", [
    ({"disk": "hung"}, "disk hangs"), ({"disk": "400ms"}, "disk"), ({"cpu": "1%"}, "starved"),
    (None, "disk is full")], ids=["hung", "slow", "starved", "full"])
def test_cuts_commit_past_a_sick_node_which_status_names(lab, sickness, complaint):
    lab.up(split=True, disks="ext4", disk_size="512MiB", journal_size="8MiB")
    await_two_copies(lab)
    lab.slow("west-0", **sickness) if sickness else lab.fill("west-0")
    lab.load(rate="3MB/s", duration="5s", watch_lag="west")
    lab.wait_until_replicated()
    wait_until(lambda: [problem for problem in lab.status("west")["problems"]
                        if "west-0" in problem and complaint in problem], "the node to be named")
    lab.power_cut("east", "west-0")
    lab.promote()
    lab.check(expect_all=True)


def test_node_that_returns_during_an_outage_gets_the_image(lab):
    lab.up()
    await_two_copies(lab)
    lab.stop("west-0")
    lab.load(rate=500, duration="1s")
    lab.wait_until_replicated()
    lab.link("down")
    lab.start("west-0")
    await_two_copies(lab)
    lab.kill("east", "west-1")
    lab.promote()
    lab.check(expect_all=True)
