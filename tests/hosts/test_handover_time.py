"""How soon a lost host's mail is back, under load, and what is too short a silence for that."""

import time

import pytest

from expected import may_show, promise
from harness import Lab, run, wait_until
from hosts.test_move import Report, owners, start, under_load
from steps import MAIL, await_volume, is_served_by

pytestmark = pytest.mark.own_cores
PROMISED_SECONDS = 7
MAY_BE_LATE = may_show("N266: on a busy machine, a lost host's mail is back after over 7 s")


def leader_of(lab: Lab) -> str:
    return str(lab.status("east")["leader"])


def a_follower(lab: Lab) -> str:
    return "east-1" if leader_of(lab) == "east-0" else "east-0"


def write_to(lab: Lab, volume: str) -> None:
    await_volume(lab, "east", volume).pwrite(MAIL, 0)


def thin_the_link(lab: Lab) -> None:
    """Its queue would hold only two of the lab's 64 kB packets, and starve a sound host's stream.

    See journal/bugs/thin-link-with-huge-packets.md.
    """
    members = lab.members()
    for node in "east-0", "west-0":
        run("nsenter", f"--target={members[node]['pid']}", "--net",
            "ip", "link", "set", "wan", "mtu", "1500", "gso_max_segs", "1")
    lab.link(bandwidth="400kB/s")


def lose(lab: Lab, loss: str, node: str) -> None:
    """Returns once the load has found the new owner."""
    lab.command(loss, node)
    time.sleep(PROMISED_SECONDS)
    lab.kill(node)  # Or each command would wait for it.
    wait_until(lambda: node not in owners(lab).values(), "a new owner")


def check_outage(report: Report, node: str) -> None:
    print(report["outages"], report["lag"])
    assert report["outages"].keys() == {node}
    assert report["outages"][node]["longest_seconds"] < 2 * PROMISED_SECONDS
    with promise():
        assert report["outages"][node]["longest_seconds"] < PROMISED_SECONDS


@MAY_BE_LATE
@pytest.mark.parametrize("loss, leads", [("kill", False), ("pause", False), ("pause", True)])
def test_a_lost_hosts_mail_is_back_in_seven_seconds(lab: Lab, loss: str, leads: bool) -> None:
    start(lab, hosts=4)
    with under_load(lab, eager=True) as report:
        lost = leader_of(lab) if leads else a_follower(lab)
        lose(lab, loss, lost)
    assert report["lag"]["west"]["max_seconds"] < 10
    check_outage(report, lost)


@MAY_BE_LATE
@pytest.mark.parametrize("loss", ["kill", "pause"])
@pytest.mark.parametrize("link", ["down", "thin"])
def test_it_takes_no_longer_without_the_standby(lab: Lab, loss: str, link: str) -> None:
    start(lab, hosts=4)
    with under_load(lab, eager=True) as report:
        lost = a_follower(lab)
        lab.isolate_source() if link == "down" else thin_the_link(lab)
        time.sleep(6)
        lose(lab, loss, lost)
        west = lab.status("west")
        assert west["lag_seconds"] > PROMISED_SECONDS and not west["left_behind"]
        lab.link("up", bandwidth="300MB/s")
    check_outage(report, lost)


def test_it_takes_no_longer_while_another_host_is_left_behind(lab: Lab) -> None:
    start(lab, hosts=5)
    lab.wait_until_movable()
    lab.pause("east-3", "east-4")
    lab.kill("east-3", "east-4")
    lab.start("east-4")
    wait_until(lambda: lab.status("west")["left_behind"], "two images")
    write_to(lab, "db000.data")
    lab.kill("east-0")
    wait_until(lambda: is_served_by(lab, "east-1"), "the handover", PROMISED_SECONDS)
    lab.start("east-3")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    assert lab.connect("west", "db000.data").pread(len(MAIL), 0) == MAIL


def test_a_promotion_that_knows_of_no_heir_is_followed_by_the_salvage_of_its_writes(
        lab: Lab) -> None:
    start(lab)
    lab.wait_until_movable()
    lab.isolate_source()
    lab.kill("east-0")
    wait_until(lambda: is_served_by(lab, "east-1"), "the handover", PROMISED_SECONDS)
    write_to(lab, "db000.data")
    lab.kill("east")
    lab.promote()
    lab.link("up")
    lab.start("east")
    wait_until(lambda: lab.tidemark("salvage", site="east", out=lab.scratch / "out"), "the salvage")
    saved = (lab.scratch / "out/east-epoch-1/mbx000").glob("db000.data*")
    assert any(path.read_bytes().startswith(MAIL) for path in saved)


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
