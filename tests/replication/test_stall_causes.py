"""When the recovery point stands still, status and doctor say what holds it up."""

import json

import pytest

from harness import wait_until

HELD_UP = "the recovery point is held up: "


def wait_for_cause(lab, site, cause):
    def is_named():
        status = json.loads(lab.tidemark("status", site=site, json=True).stdout)
        assert status["problems"] and status["problems"][0].startswith(HELD_UP + cause), status
        assert status["survives_one_loss"] is False and status["slowest_shard"] is None, status
        assert status["state"] != "catching-up", status
        return True
    wait_until(is_named, f"{site} to name {cause}")


@pytest.mark.parametrize("verb, members, cause", [
    ("pause", ["west-etcd"], "the etcd of west"),
    ("pause", ["west-etcd-0", "west-etcd-1"], "the etcd of west"),
    ("kill", ["east-1"], "machine east-1: it does not answer"),
    ("pause", ["west-0", "west-1"], "machine west-"),
])
def test_both_sites_and_doctor_name_the_cause(lab, verb, members, cause):
    lab.up(hosts=3, standby_nodes=3, set="replication.mirrors=off")
    lab.start_load(rate=500, duration="10min")
    lab.command(verb, *members)
    for site in "east", "west":
        wait_for_cause(lab, site, cause)
    wait_until(lambda: HELD_UP + cause in lab.tidemark("doctor", check=False).stdout, "doctor")


def test_a_cut_link_is_named_until_it_is_back(lab):
    lab.up()
    lab.link("down")
    wait_for_cause(lab, "east", "the link to west is down")
    wait_for_cause(lab, "west", "the link to east is down")
    lab.link("up")
    lab.wait_for_status("east", state="streaming", problems=[])
