"""Racks, and several shards a host: from `init`, in the lab, and when a whole rack is lost."""

import json
import re
import subprocess
import tomllib

import pytest

from deployment import Deployment
from harness import Lab, wait_until
from hosts.test_takeover import (assert_a_failover_loses_nothing, east_shards, end_load,
                                 stood_in_for, wait_until_mirrored)


def start_load(lab: Lab) -> subprocess.Popen[bytes]:
    load = lab.start_load(rate=1500, duration="10min", watch_lag="west", json=True)
    wait_until(lambda: all(int(shard["journaled_bytes"]) > 50_000 for shard in east_shards(lab)),
               "the load to reach every shard")
    return load


def holders_of(lab: Lab, shard: str) -> list[str]:
    nodes = json.loads(lab.tidemark("status", site="west", json=True, details=True).stdout)["nodes"]
    return [name for name, node in nodes.items()
            if any(copy["name"] == shard and copy["is_in_step"] for copy in node["shards"])]


def test_a_source_rack_is_stood_in_for_with_the_writes_that_only_mirrors_have(lab: Lab) -> None:
    lab.up(hosts=6, racks=2, shards_per_host=2, split=True, volume_size="64MiB",
           journal_size="16MiB")
    load = start_load(lab)
    wait_until_mirrored(lab, 12)
    lab.isolate_source()
    before = {shard["name"]: int(shard["journaled_bytes"]) for shard in east_shards(lab)}
    wait_until(lambda: all(int(shard["journaled_bytes"]) > before[shard["name"]] + 50_000
                           for shard in east_shards(lab)), "writes that the standby lacks")
    rack = ["east-0", "east-1", "east-2"]
    lab.pause(*rack)  # So that they all go at one moment.
    lab.kill(*rack, "east-etcd-0")
    lab.wipe(*rack)
    lab.link("up")
    wait_until(lambda: sorted(stood_in_for(lab)) == [f"mbx{n:03}" for n in (0, 1, 2, 6, 7, 8)],
               "a stand-in for each of the rack's shards")
    lab.wait_until_replicated()
    end_load(lab, load)
    assert_a_failover_loses_nothing(lab)


@pytest.mark.parametrize("named", ["from the start", "by a reload"])
def test_a_standby_that_loses_a_rack_stays_promotable(lab: Lab, named: str) -> None:
    lab.up(standby_nodes=4, racks=2, shards_per_host=2, split=True, no_start=True)
    with_racks = lab.config.read_text()
    if named == "by a reload":
        lab.config.write_text(re.sub(r"(?m)^rack = .*\n", "", with_racks))
    lab.start("all")
    lab.wait()
    load = start_load(lab)
    if named == "by a reload":
        assert holders_of(lab, "mbx000") == ["west-0", "west-1"]
        lab.config.write_text(with_racks)
        said = lab.tidemark("reload", site="east").stdout
        assert "leave both copies of mbx000 in rack" in said
        for n in range(len(tomllib.loads(with_racks)["shards"])):
            lab.tidemark("move", f"mbx00{n}", "--from", f"west-{(n + 1) % 4}", site="west",
                         to=f"west-{(n + 2) % 4}", yes=True)
        lab.kill("west-3")  # Its host's file does not decide its rack.
        lab.config.write_text(re.sub(r"(?m)^rack = .*\n", "", with_racks))
        lab.start("west-3")
    wait_until(lambda: [holders_of(lab, f"mbx00{n}") for n in range(4)] ==
               2 * [["west-0", "west-2"], ["west-1", "west-3"]], "a copy in each rack")
    lab.wipe("west-0", "west-1")
    lab.kill("west-etcd-0")
    lab.wait_until_replicated()
    end_load(lab, load)
    assert_a_failover_loses_nothing(lab)


def test_init_names_racks_spreads_etcd_over_them_and_parts_no_database(group: Deployment) -> None:
    group.init("--rack", "a", "h1", "h2,s1", "--rack", "b", "h3..h4", "--rack", "c", "h5",
               "--adopt", "pg.wal", "1GiB", "h5", "/srv/wal",
               "--adopt", "other", "1GiB", "h5", "/srv/other",
               "--adopt", "pg.data", "1GiB", "h5", "/srv/data",
               source_hosts="h1..h5", standby_hosts="s1,s2", standby_etcd="s1",
               databases="d1..d9", shards_per_host=3)
    config = tomllib.loads((group.dir / "cluster.toml").read_text())
    assert [node.get("rack") for node in config["nodes"].values()] == [*"aabbca", None]
    assert config["sites"]["east"]["etcd"] == ["h1:7401", "h3:7401", "h5:7401"]
    shards = {name: (shard["home"]["east"], shard.get("databases", []) +
                     [volume["name"] for volume in shard.get("volumes", [])])
              for name, shard in config["shards"].items()}
    assert shards == {
        **{f"shard-{n // 2}-{n % 2}": (f"east-{n // 2}", [f"d{n + 1}"]) for n in range(9)},
        "shard-4-1": ("east-4", ["pg.wal", "pg.data"]), "shard-4-2": ("east-4", ["other"])}


def test_a_group_from_init_runs_with_two_shards_a_host(group: Deployment) -> None:
    group.init("--rack", "a", *group.hosts["west"][:2], databases="db0..db5", shards_per_host=2)
    group.start()
    for number in range(6):
        group.connect("east", f"db{number}.log").pwrite(bytes([number + 1]) * 4096, 0)
    group.tidemark("switchover", site="west", yes=True)
    for number in range(6):
        assert group.connect("west", f"db{number}.log").pread(4096, 0) == bytes([number + 1]) * 4096


@pytest.mark.parametrize("words, cause", [
    (["--rack", "a"], "a name, and then hosts"),
    (["--rack", "a", "h9"], "is not among"),
    (["--rack", "a", "h1", "--rack", "b", "h1"], "h1 is in two racks"),
    (["--rack", "row 1", "h1"], "rack"),
    (["--shards-per-host", "0"], "--shards-per-host")])
def test_init_refuses_a_bad_rack(group: Deployment, words: list[str], cause: str) -> None:
    refused = group.init(*words, source_hosts="h1,h2,h3", check=False)
    assert refused.returncode != 0 and cause in refused.stderr
    assert not group.dir.exists()
