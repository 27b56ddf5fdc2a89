"""Disasters, promotion, and restarts under load. DISASTERS=N plays N seeds of the first."""

import json
import os
import random
import re
import signal
import socket
import time
from contextlib import contextmanager

import pytest

from harness import BIN, Lab, wait_until

MIB = 1 << 20


@contextmanager
def mail_load(lab: Lab, **options):
    """Runs from the first replicated writes to the end of the block, noting both sites' lag."""
    def journaled() -> int:
        return sum(shard["journaled_bytes"] for shard in shards(lab, "west").values())
    before = journaled()
    load = lab.start_load(rate=1000, duration="10min", watch_lag=["east", "west"], **options)
    wait_until(lambda: journaled() > before + 100_000, "the load to reach the west")
    lab.wait_until_replicated()
    yield
    load.send_signal(signal.SIGINT)
    assert load.wait() == 0, lab.log("load")


def shards(lab: Lab, site: str) -> dict[str, dict[str, int]]:
    """The progress of each shard's furthest copy, from `status --details`."""
    nodes = json.loads(lab.tidemark("status", site=site, json=True, details=True).stdout)["nodes"]
    copies = [copy for node in nodes.values() for copy in node["shards"]]
    return {copy["name"]: {key: int(copy[key]) for key in ("next_cut", "journaled_bytes")}
            for copy in sorted(copies, key=lambda copy: int(copy["journaled_bytes"]))}


def assert_takes_writes(lab: Lab) -> None:
    lab.load("west", after=lab.record, rate=500, duration="1s")
    lab.check("west", expect_all=True)


def lose_the_east(lab: Lab) -> None:
    lab.up(hosts=3, split=True)
    with mail_load(lab):
        lab.kill("east")


@pytest.mark.parametrize("seed", range(int(os.environ.get("DISASTERS", 3))))
def test_rolling_disaster_leaves_a_prefix_and_a_true_lag(lab, seed):
    choose = random.Random(seed)
    lab.up(hosts=4, split=True, bandwidth=choose.choice(["300MB/s", "4MB/s"]))
    with mail_load(lab, seed=seed + 1, zeroing=0.02):
        time.sleep(choose.uniform(0, 3))
        lab.link("down")
        time.sleep(8)
        for part in choose.sample(["east-0", "east-1", "east-2", "east-3", "east-etcd"], 5):
            lab.kill(part)
    next_cuts = [shard["next_cut"] for shard in shards(lab, "west").values()]
    lab.promote()
    report = json.loads(lab.check(json=True).stdout)
    print(f"seed {seed}: next cuts {next_cuts}, {report}")
    assert 0 < report["loss"]["writes"] < report["acknowledged"]
    assert report["lag_samples"] > 0
    assert_takes_writes(lab)


def test_half_received_cycle_is_dropped_whole(lab):
    lab.up(split=True, databases=1, bandwidth="1MB/s")
    volume = lab.connect("east", "db000.log")
    volume.pwrite(b"old" * MIB, 0)
    lab.wait_until_replicated()
    before = shards(lab, "west")["mbx000"]["journaled_bytes"]

    def received() -> int:
        return shards(lab, "west")["mbx000"]["journaled_bytes"] - before
    volume.pwrite(os.urandom(15 * MIB), 0)  # One request, so one cycle.
    lab.connect("east", "db000.data").pwrite(b"depends on it", 0)
    wait_until(lambda: received() > MIB, "a part of the cycle")
    lab.link("down")
    lab.kill("east")
    assert MIB < received() < 15 * MIB

    lab.promote()
    for _ in ("as promoted", "after a crash"):
        assert lab.connect("west", "db000.log").pread(15 * MIB, 0) == b"old" * MIB + bytes(12 * MIB)
        assert lab.connect("west", "db000.data").pread(13, 0) == bytes(13)
        lab.kill("west")
        lab.start("west")
        lab.confirm("west")
        lab.wait_for_status("west", serving=True)


def test_promote_without_yes_only_says_what_would_be_lost(lab):
    lab.up()
    with mail_load(lab):
        for options in ({}, {"without_etcd": True}):
            asked = lab.tidemark("promote", check=False, site="west", **options)
            assert asked.returncode != 0
            assert "loses at most" in asked.stdout and "--yes" in asked.stderr
    lab.wait_until_replicated()
    assert [(s["role"], s["epoch"]) for s in map(lab.status, ("east", "west"))] == [
        ("source", 1), ("target", 1)]
    lab.promote()
    lab.check(expect_all=True)


@pytest.mark.parametrize("without_etcd", [False, True])
def test_promote_can_be_killed_at_any_moment_and_run_again(lab, without_etcd):
    lose_the_east(lab)
    if without_etcd:
        lab.kill("west-etcd")
    command = [BIN / "tidemark", "promote", "--config", lab.config, "--site", "west", "--yes",
               *["--without-etcd"] * without_etcd]
    # Each attempt lives a little longer, so kills fall all through a promotion on any machine.
    choose, life, kills = random.Random(1), 0.001, 0
    while True:
        attempt = lab.spawn("promote", *command)
        time.sleep(life)
        attempt.kill()
        if attempt.wait() != -signal.SIGKILL:
            break
        life, kills = life * choose.uniform(1, 1.2), kills + 1
    assert attempt.returncode == 0 and kills > 0, lab.log("promote")
    assert lab.status("west")["epoch"] == 2
    assert_takes_writes(lab)


def test_log_says_who_promoted_and_when(lab, monkeypatch):
    lose_the_east(lab)
    monkeypatch.setenv("SUDO_USER", "on\ncall")
    lab.promote()
    who = re.escape(f'operator ("on\\ncall" on "{socket.gethostname()}")')
    assert re.search(who + r" promoted site west at cut \d+, at 2\d{3}-.*Z\n", lab.log("west-0"))


def test_promotion_that_nodes_crash_out_of_is_finished_later(lab):
    lose_the_east(lab)
    attempt = lab.spawn("promote", BIN / "tidemark", "promote", "--config", lab.config,
                        "--site", "west", "--yes")
    while "promoted site west" not in lab.log("west-0") and attempt.poll() is None:
        pass
    attempt.kill()
    lab.kill("west")
    lab.start("west")
    wait_until(lab.promote, "the promotion")
    assert lab.status("west")["epoch"] == 2
    assert_takes_writes(lab)


def test_promote_without_etcd_when_it_is_gone(lab):
    lose_the_east(lab)
    lab.wipe("west-etcd")
    assert "--without-etcd" in lab.promote(check=False).stderr
    lab.promote(without_etcd=True)
    assert_takes_writes(lab)

    lab.kill("west")
    (lab.dir / "data/west-0/trust-this-folder").touch()
    lab.start("west")  # With a new, empty etcd.
    lab.confirm("west")
    lab.wait_for_status("west", serving=True, epoch=2)
    lab.check(expect_all=True)


def test_each_site_reports_a_growing_lag_while_the_other_is_unreachable(lab):
    lab.up()
    with mail_load(lab):
        lab.link("down")
        down_at = time.monotonic()
        for site in ("east", "west"):
            lab.wait_for_status(site, state="disconnected")
            silence = time.monotonic() - down_at
            lag = "unconfirmed_lag_seconds" if site == "east" else "lag_seconds"
            assert lab.status(site)[lag] > silence
        assert lab.status("east")["lag_seconds"] is None
    assert lab.status("east")["backlog_bytes"] > 0

    lab.kill("east")
    dead = json.loads(lab.tidemark("status", check=False, site="east", json=True).stdout)
    assert (dead["state"], dead["lag_seconds"], dead["promotable"]) == ("unreachable", None, False)
    lab.kill("west")
    lab.start("west")
    status = lab.wait_for_status("west", promotable=True)
    assert status["lag_seconds"] is None or status["lag_seconds"] > silence
    lab.promote()
    lab.check()


@pytest.mark.parametrize("end", ["kill", "stop"])
def test_replication_resumes_after_any_member_restarts(lab, end):
    lab.up(split=True)
    with mail_load(lab):
        for member in ("east-0", "east-1", "west-0", "west-1", "east-etcd", "west-etcd"):
            lab.command(end, member)
            lab.start(member)
            lab.wait_until_replicated()
        lab.link("down")
        lab.wait_for_status("east", state="disconnected")
        lab.link("up")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    lab.check(expect_all=True)
