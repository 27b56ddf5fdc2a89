"""One standby machine stops without a word. The source turns to the other copy."""

import json
import time

import pytest

from replication.test_copies import await_two_copies


@pytest.mark.parametrize("after_leader", [0, 1], ids=["leader", "follower"])
@pytest.mark.parametrize("fault", ["pause", "isolate"])
def test_the_stream_leaves_before_its_channel_closes(lab, fault, after_leader):
    lab.up(split=True)
    await_two_copies(lab)
    load = lab.start_load(rate=1000, duration="5s", watch_lag="east", json=True)
    time.sleep(1)
    victim = f"west-{(int(lab.status('west')['leader'][-1]) + after_leader) % 2}"
    lab.command(fault, victim)
    assert load.wait() == 0
    assert json.loads(lab.log("load"))["lag"]["east"]["max_seconds"] < 2
    lab.wait_until_replicated()
    lab.kill("east", victim)
    lab.promote()
    lab.check(expect_all=True)
