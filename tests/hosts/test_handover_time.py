"""How soon a lost host's mail is back, under load, and what is too short a silence for that."""

import time

import pytest

from harness import Lab
from hosts.test_move import await_served_without, owners, start, under_load

pytestmark = pytest.mark.own_cores
PROMISED_SECONDS = 7


def leader_of(lab: Lab) -> str:
    return str(lab.status("east")["leader"])


def a_follower(lab: Lab) -> str:
    return "east-1" if leader_of(lab) == "east-0" else "east-0"


@pytest.mark.parametrize("loss, leads", [("kill", False), ("pause", False), ("pause", True)])
def test_a_lost_hosts_mail_is_back_in_seven_seconds(lab: Lab, loss: str, leads: bool) -> None:
    start(lab, hosts=4)
    with under_load(lab) as report:
        lost = leader_of(lab) if leads else a_follower(lab)
        began = time.monotonic()
        lab.command(loss, lost)
        await_served_without(lab, lost)
        took = time.monotonic() - began
        lab.kill(lost)
    print(f"{loss}: served after {took:.2f} s; {report['outages']}; {report['lag']}")
    assert took < PROMISED_SECONDS
    assert report["outages"].keys() == {lost}


def test_a_stall_of_two_seconds_restarts_no_database(lab: Lab) -> None:
    start(lab, hosts=4)
    homes, names = owners(lab), lab.exports("east")
    with under_load(lab) as report:
        for choose in a_follower, leader_of:
            stalled = choose(lab)
            lab.pause(stalled)
            time.sleep(2)
            lab.resume(stalled)
            time.sleep(5)
            lab.wait_until_movable()
        assert (owners(lab), lab.exports("east")) == (homes, names)
    assert not report["outages"]
