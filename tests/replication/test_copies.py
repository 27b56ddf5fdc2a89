"""The standby keeps two copies of each shard, and can lose either."""

import json
import re
import time

import nbd
import pytest

from harness import Lab, wait_until


def shards(lab: Lab, site: str) -> list[dict]:
    status = json.loads(lab.tidemark("status", site=site, json=True, details=True).stdout)
    return [shard for node in status["nodes"].values() for shard in node["shards"]]


def await_two_copies(lab: Lab) -> None:
    wait_until(lambda: [copy["is_in_step"] for copy in shards(lab, "west")] == [True] * 4,
               "both copies of both shards to be in step")


def sent_bytes(lab: Lab) -> int:
    return sum(int(shard["wire_bytes"]) for shard in shards(lab, "east"))


@pytest.mark.parametrize("fault", ["kill", "pause", "wipe"])
def test_replication_and_promotion_go_on_without_one_node(lab, fault):
    lab.up(split=True)
    await_two_copies(lab)
    load = lab.start_load(rate=500, duration="3s", watch_lag="west")
    getattr(lab, fault)("west-0")
    assert load.wait() == 0
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    lab.check(expect_all=True)


def test_lost_copy_is_rebuilt_inside_the_site(lab):
    lab.up()
    lab.load(rate="8MB/s", duration="2s", content="encrypted")
    lab.wait_until_replicated()
    await_two_copies(lab)
    before = sent_bytes(lab)
    lab.wipe("west-0")
    lab.start("west-0")
    await_two_copies(lab)
    assert sent_bytes(lab) - before < before / 10
    lab.kill("east", "west-1")
    lab.promote()
    lab.check(expect_all=True)


def test_a_whole_older_image_is_offered_with_its_lag(lab):
    lab.up(split=True)
    await_two_copies(lab)
    load = lab.start_load(rate=500, duration="600s")
    time.sleep(1)
    lab.kill("west-1")
    left_at = time.monotonic()
    time.sleep(2)
    lab.wait_until_replicated()
    load.terminate()
    assert load.wait() == 0
    lab.kill("east", "west-0")
    lab.start("west-1")
    away = time.monotonic() - left_at
    offer = lab.promote(check=False).stderr
    lag = re.search(r"--image whole .* its lag is at most ([0-9.]+) ?s", offer)
    assert lag and float(lag[1]) >= away - 0.1, offer  # It is rounded.
    assert lab.status("west")["role"] == "target"
    lab.promote(image="whole")
    lab.check()


def test_node_that_missed_the_promotion_serves_nothing(lab):
    lab.up()
    await_two_copies(lab)
    home = lab.exports("west")["db000.log"]
    lab.kill("west-0")
    lab.load(rate=500, duration="1s")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    lab.start("west-0")

    def refusal() -> bool:
        with pytest.raises(nbd.Error) as refused:
            nbd.NBD().connect_uri(home)
        return "epoch 2" in lab.log("west-0") and "policy" in str(refused.value)
    wait_until(refusal, "west-0 to learn of the epoch and refuse")
    assert lab.exports("west")["db000.log"] != home
    lab.check(expect_all=True)
