"""Shards change their owner under load: by `tidemark move`, and by themselves after a loss."""

import json
import re
import signal
from contextlib import contextmanager
from typing import Any, Iterator

import nbd
import pytest

from harness import Lab, wait_until
from steps import edit, remove_table

Report = dict[str, Any]


def start(lab: Lab, hosts: int = 3, **options: object) -> None:
    lab.up(hosts=hosts, volume_size="32MiB", journal_size="16MiB", **options,
           set="replication.source_copies=2")


def await_clients(lab: Lab) -> None:
    wait_until(lambda: all(export["in_use"] for export in json.loads(
        lab.tidemark("exports", site="east", json=True).stdout)), "a client on every volume")


@contextmanager
def under_load(lab: Lab, **options: Any) -> Iterator[Report]:
    """Fills in the report at the end. By then both sites have every answered write."""
    load = lab.start_load(rate=600, duration="10min", page_reads=0.5, watch_lag="west", json=True,
                          **options)
    await_clients(lab)
    lab.wait_until_movable()
    report: Report = {}
    yield report
    lab.wait_for_status("east", serving=True)
    await_clients(lab)
    load.send_signal(signal.SIGINT)
    assert load.wait() == 0, lab.log("load")
    report.update(json.loads(lab.log("load")))
    lab.check("east", expect_all=True)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    lab.check("west", expect_all=True)


def owners(lab: Lab) -> dict[str, str]:
    return {shard: place["node"] for shard, place in lab.status("east")["shards"].items()}


def await_served_without(lab: Lab, *nodes: str) -> None:
    wait_until(lambda: not set(nodes) & set(owners(lab).values()), "new owners")
    lab.wait_for_status("east", serving=True)


def move(lab: Lab, *names: str, **options: Any) -> list[tuple[str, str]]:
    lab.wait_until_movable()
    moves = json.loads(
        lab.tidemark("move", *names, site="east", yes=True, json=True, **options).stdout)
    assert all(one["done"] for one in moves)
    return [(one["shard"], one["to"]) for one in moves if one["from"] != one["to"]]


def refusal(lab: Lab, *names: str, site: str = "east", **options: Any) -> str:
    said = lab.tidemark("move", *names, site=site, check=False, **options)
    assert said.returncode == 1, said
    return said.stdout + said.stderr


def test_a_host_is_lost_with_its_disks_and_its_replacement_gets_the_shards_back(lab: Lab) -> None:
    start(lab, hosts=4)
    with under_load(lab) as report:
        lab.wipe("east-0")
        await_served_without(lab, "east-0")
        assert "/east-1/" in lab.exports("east")["db000.log"]
        await_clients(lab)
        assert lab.status("east")["survives_one_loss"] is False
        assert "mbx000 on east-1" in lab.tidemark("status", site="east").stdout
        lab.start("east-0")
        assert move(lab, "east-0", home=True) == [("mbx000", "east-0")]
    assert report["outages"].keys() == {"east-0"}


def test_a_rack_of_three_hosts_is_lost(lab: Lab) -> None:
    rack = ["east-0", "east-1", "east-2"]
    start(lab, hosts=9, racks=3, databases=9)
    with under_load(lab) as report:
        lab.wipe(*rack)
        await_served_without(lab, *rack)
    assert sorted(report["outages"]) == rack


def test_every_host_is_drained_rebooted_and_given_its_shards_back(lab: Lab) -> None:
    start(lab, shards_per_host=2)
    homes = owners(lab)
    with under_load(lab):
        for node in "east-0", "east-1", "east-2":
            assert len(move(lab, node)) == 2
            assert move(lab, node) == []
            await_clients(lab)
            lab.stop(node)
            lab.wait_until_replicated()
            lab.start(node)
            assert len(move(lab, node, home=True)) == 2
            assert owners(lab) == homes
    assert not list(lab.dir.glob("data/east-*/shards/*/salvage/*"))


def test_a_host_of_each_site_is_drained_and_removed_and_a_database_goes_to_any(lab: Lab) -> None:
    start(lab, hosts=4, standby_nodes=3)
    lab.wait_until_replicated()
    lab.tidemark("snapshot", "create", "kept", site="west")
    with under_load(lab):
        assert ("mbx001", "east-3") in move(lab, "db001", to="east-3")
        assert owners(lab)["mbx001"] == "east-3"
        await_clients(lab)
        lab.wait_until_movable()
        said = "".join(lab.tidemark("drain", f"{site}-0", site=site, yes=True).stdout
                       for site in ("west", "east"))
        wait_until(lambda: not list(lab.dir.glob("data/*st-0/shards/**/volumes")), "the deletion")
        lab.stop("east-0", "west-0")
        for home, shard, site in re.findall(r"make (\S+) the home of (\w+) in (\w+)", said):
            edit(lab, rf'(\[shards\.{shard}\]\nhome = .*?){site}-0', rf"\g<1>{home}")
        for node in "east-0", "west-0":
            remove_table(lab, f"nodes.{node}")
        wait_until(
            lambda: lab.tidemark("reload", site="east", yes=True, check=False).returncode == 0,
            "the reload to miss them")
        [kept] = json.loads(lab.tidemark("snapshot", "list", site="west", json=True).stdout)
        assert kept["readable"] and not kept["problems"]


def test_a_database_that_spans_hosts_loses_its_old_clients_on_both(lab: Lab) -> None:
    start(lab, split=True)
    with under_load(lab):
        before = lab.exports("east")
        clients = {volume: lab.connect("east", volume)
                   for volume in ("db000.log", "db002.log", "db001.data")}
        lab.pause("east-0")
        stale_read = clients["db000.log"].aio_pread(nbd.Buffer(512), 0)
        await_served_without(lab, "east-0")
        lab.resume("east-0")
        with pytest.raises(nbd.Error):
            while not clients["db000.log"].aio_command_completed(stale_read):
                clients["db000.log"].poll(-1)
        with pytest.raises(nbd.Error):
            clients["db002.log"].pwrite(b"x" * 512, 0)
        with pytest.raises(nbd.Error):
            nbd.NBD().connect_uri(before["db002.log"])
        clients["db001.data"].pread(512, 0)
        clients.clear()
        kept = {volume for volume, uri in lab.exports("east").items() if uri == before[volume]}
        assert {volume.split(".")[0] for volume in kept} == {"db001", "db004"}
        assert move(lab, "mbx000", to="east-0") == [("mbx000", "east-0")]


def test_a_move_that_cannot_be_made_names_its_cause_and_changes_nothing(lab: Lab) -> None:
    start(lab)
    lab.wait_until_movable()
    before = lab.exports("east")
    client = lab.connect("east", "db000.log")
    assert "mbx000 moves from east-0 to east-1, with db000, db003" in refusal(lab, "db003")
    assert 'no shard, node or database "west-0"' in refusal(lab, "west-0", yes=True)
    assert "copy of shard mbx000 on east-1 moves to east-2" in refusal(lab, "mbx000", to="east-2")
    assert "west is not the source" in refusal(lab, "mbx000", site="west", yes=True)
    lab.config.write_text(lab.config.read_text().replace("source_copies = 2", "source_copies = 1"))
    lab.tidemark("reload", site="east", yes=True)
    assert "source_copies = 2" in refusal(lab, "mbx000", yes=True)
    client.pwrite(b"x" * 512, 0)
    assert lab.exports("east") == before
