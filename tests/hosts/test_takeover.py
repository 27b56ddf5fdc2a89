"""The loss of source machines, under load with chains across hosts."""

import json
import re
import signal
import time

import pytest

from harness import Lab, wait_until

HOSTS = 5


def east_shards(lab: Lab) -> list[dict]:
    status = json.loads(lab.tidemark("status", site="east", json=True, details=True).stdout)
    return [shard for node in status["nodes"].values() for shard in node["shards"]]


def wait_until_mirrored(lab: Lab, count: int = HOSTS) -> None:
    def mirrored() -> bool:
        shards = east_shards(lab)
        assert count == sum(shard["phase"] == "SERVING" and not shard["exposure"]
                            for shard in shards), shards
        return True
    wait_until(mirrored, f"{count} shards to be mirrored")


def stood_in_for(lab: Lab) -> list[str]:
    return [shard["name"] for shard in east_shards(lab)
            if shard["is_stand_in"] and shard["is_connected"]]


def needless_stand_ins(lab: Lab) -> list[str]:
    """A shard whose disk hangs ships by itself, until a standby node that is sick itself sends
    it to the other copy."""
    return [shard for shard in stood_in_for(lab) if not re.search(
        f"{shard}: refused east-.: its (disk is slow|processor is starved)",
        lab.log("west-0") + lab.log("west-1"))]


def start_under_load(lab: Lab, mirrors: str = "on", **options):
    lab.up(hosts=HOSTS, split=True, set=f"replication.mirrors={mirrors}", **options)
    load = lab.start_load(rate=2000, duration="10min", watch_lag="west", json=True)
    wait_until(lambda: all(int(shard["journaled_bytes"]) > 50_000 for shard in east_shards(lab)),
               "the load to reach every host")
    if mirrors == "on":
        wait_until_mirrored(lab)
    return load


def end_load(lab: Lab, load) -> None:
    load.send_signal(signal.SIGINT)
    assert load.wait() == 0, lab.log("load")
    report = json.loads(lab.log("load").splitlines()[-1])
    print(f"lag {report['lag']['west']}")
    print("longest writes", {host: one["max_seconds"] for host, one in report["by_host"].items()})
    assert report["errors"] == 0, report["first_error"]


def assert_a_failover_loses_nothing(lab: Lab) -> None:
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote("west")
    lab.check("west", expect_all=True)


def host_number(lab: Lab, after_leader: int) -> int:
    return (int(lab.status("east")["leader"].removeprefix("east-")) + after_leader) % HOSTS


@pytest.mark.parametrize("after_leader", [0, 2], ids=["leader", "follower"])
@pytest.mark.parametrize("fault", ["stop", "kill", "pause", "isolate", "wipe"])
def test_the_recovery_point_moves_while_a_machine_stays_away(lab, fault, after_leader):
    load = start_under_load(lab)
    victim = host_number(lab, after_leader)
    lab.command(fault, f"east-{victim}")
    if fault == "wipe":
        lab.start(f"east-{victim}")
    lab.wait_until_replicated()
    wait_until(lambda: stood_in_for(lab) == [f"mbx{victim:03}"], "a stand-in")
    wait_until_mirrored(lab, HOSTS - 1)
    end_load(lab, load)
    assert_a_failover_loses_nothing(lab)


@pytest.mark.parametrize("fault, repair",
                         [("kill", "start"), ("pause", "resume"), ("isolate", "reconnect")])
def test_a_machine_that_was_taken_over_comes_back(lab, fault, repair):
    load = start_under_load(lab)
    victim = f"east-{host_number(lab, 1)}"
    lab.command(fault, victim)
    wait_until(lambda: stood_in_for(lab), "a stand-in")
    lab.command(repair, victim)
    wait_until_mirrored(lab)
    time.sleep(0.5)
    end_load(lab, load)
    assert_a_failover_loses_nothing(lab)


def test_a_machine_may_die_in_a_long_outage_in_which_both_neighbours_restarted(lab):
    lab.up(hosts=3, split=True, journal_size="4MiB", set="replication.mirrors=on")
    wait_until_mirrored(lab, 3)
    lab.link("down")
    lab.load(rate="18MB/s", duration="4s")
    assert list(lab.dir.glob("data/east-1/tails-pieces/*/*"))
    for neighbour in ("east-1", "east-2"):
        lab.kill(neighbour)
        lab.start(neighbour)
        wait_until(lambda: any(shard["name"] == "mbx000" and not shard["exposure"]
                               for shard in east_shards(lab)), "the tail to be copied")
    lab.wipe("east-0")
    lab.link("up")
    assert_a_failover_loses_nothing(lab)


def test_a_rolling_restart_needs_no_mirrors(lab):
    load = start_under_load(lab, mirrors="off")
    for host in range(HOSTS):
        lab.stop(f"east-{host}")
        lab.wait_until_replicated()
        lab.start(f"east-{host}")
        lab.wait_until_replicated()
    end_load(lab, load)
    assert_a_failover_loses_nothing(lab)


def test_a_machine_lost_with_its_neighbour_stalls_and_the_status_says_why(lab):
    load = start_under_load(lab)
    victim = host_number(lab, 1)
    both = [f"east-{victim}", f"east-{(victim + 1) % HOSTS}"]
    lab.pause(*both)
    lab.kill(*both)

    def explained() -> bool:
        status = lab.status("east")
        assert status["state"] == "stalled" and any(
            f"mbx{victim:03}" in line and both[1] in line and "tidemark restore" in line
            for line in status["problems"]), status
        return True
    wait_until(explained, "the status to explain the stall")
    lab.start(*both)
    wait_until_mirrored(lab)
    end_load(lab, load)
    assert_a_failover_loses_nothing(lab)
