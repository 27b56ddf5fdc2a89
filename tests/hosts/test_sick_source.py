"""One source machine is sick. The recovery point moves on, for its volumes too."""

import time

import pytest

from harness import wait_until
from hosts.test_takeover import (assert_a_failover_loses_nothing, end_load, host_number,
                                 needless_stand_ins, start_under_load, stood_in_for)


@pytest.mark.parametrize("after_leader", [0, 2], ids=["leader", "follower"])
@pytest.mark.parametrize("sickness", [{"disk": "hung"}, {"disk": "400ms"}, {"cpu": "1%"}],
                         ids=["hung", "slow", "starved"])
def test_cuts_commit_past_a_sick_node(lab, sickness, after_leader):
    load = start_under_load(lab, disks="ext4", disk_size="512MiB", journal_size="16MiB")
    victim = f"east-{host_number(lab, after_leader)}"
    lab.slow(victim, **sickness)
    for _ in range(3):
        time.sleep(1)
        lab.wait_until_replicated(timeout=30)
    if sickness.get("disk") == "hung":
        assert needless_stand_ins(lab) == []
        lab.stop("west-0")  # Its senders need new channels, and the hung one a stand-in for that.
        lab.start("west-0")
        lab.stop("west-1")
        lab.start("west-1")
        lab.wait_until_replicated(timeout=30)
        assert len(stood_in_for(lab)) == 1
    lab.slow(victim)
    end_load(lab, load)
    assert_a_failover_loses_nothing(lab)


def test_leader_on_a_slow_network_gives_up_the_lead(lab):
    lab.up(hosts=3)
    leader = lab.status("east")["leader"]
    lab.slow(leader, network="20ms")
    lab.start_load(rate=3000, duration="60s")
    wait_until(lambda: lab.status("east")["leader"] not in (leader, None, ""), "another leader")
    assert "giving up the lead" in lab.log(leader)
