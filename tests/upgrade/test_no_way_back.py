"""Earlier releases refuse what this build has opened, and their commands fail."""

import shutil
from pathlib import Path

import pytest

from deployment import Deployment
from harness import BIN, run, wait_until
from steps import MAIL, MIB
from upgrade.test_rollback_upgrade import NODES, upgrade

RELEASES = ["0.1.0", "format-2", "0.2.0", "0.2.1"]


def program_of(release: str) -> Path:
    return BIN.parent / f"release-{release}/bin/tidemark"


def start_on(group: Deployment, release: str) -> None:
    group.program = group.command_program = program_of(release)
    group.init(log_size=MIB, data_size=MIB)
    group.start()
    group.connect("east", "db000.log").pwrite(MAIL, 0)
    group.wait_until_replicated()


def stop(group: Deployment) -> None:
    for node in NODES:
        group.processes[node].kill()
        group.processes[node].wait()


def await_service(group: Deployment) -> None:
    wait_until(lambda: group.status("east")["serving"], "the east to serve")
    assert group.connect("east", "db000.log").pread(len(MAIL), 0) == MAIL
    group.wait_until_replicated()


@pytest.mark.parametrize("release", ["0.2.0", "0.2.1"])
def test_its_nodes_refuse_an_upgraded_disk_by_name(group: Deployment, release: str) -> None:
    start_on(group, release)
    upgrade(group)
    await_service(group)
    stop(group)
    stored = {path: path.read_bytes() for path in group.scratch.glob("data/*/shards/*/superblock")}
    group.program = program_of(release)
    for node in NODES:
        group.start_node(node)
    wait_until(lambda: all("has format version 4" in (group.scratch / f"{node}.log").read_text()
                           for node in NODES), "every node to refuse")
    for command, site in ("restore", "east"), ("promote", "west"):
        done = run(group.program, command, site=site, yes=True, config=group.config, check=False)
        assert done.returncode != 0, done.stdout
    assert all(path.read_bytes() == content for path, content in stored.items())
    upgrade(group)
    await_service(group)


def test_their_commands_fail_and_change_nothing(group: Deployment) -> None:
    start_on(group, "0.2.0")
    group.tidemark("limit", "9MB/s", site="east")
    upgrade(group)
    await_service(group)
    for site in "east", "west":
        for key in "record", "bandwidth-cap":
            wait_until(lambda: group.etcdctl(site, "get", "--print-value-only",
                                             f"/tidemark/mail/{key}").startswith(b"\x08\x02"), key)
    for release in RELEASES:
        for site, *command in (("east", "limit", "500kB/s"), ("east", "reload", "--yes"),
                               ("east", "detach", "shard-0", "--yes"), ("west", "promote", "--yes"),
                               ("west", "promote", "--yes", "--without-etcd")):
            done = run(program_of(release), *command, site=site, config=group.config, check=False)
            assert done.returncode != 0, (release, command, done.stdout)
    said = run(program_of("0.2.1"), "status", site="east", config=group.config, check=False)
    assert "of an earlier release" in said.stdout
    status = group.status("east")
    assert (status["epoch"], status["bandwidth_cap_bytes_per_second"]) == (1, 9_000_000)
    await_service(group)


def test_a_trials_shard_from_before_the_upgrade_is_not_taken(group: Deployment) -> None:
    """The trial has the same authority and names, and more cuts."""
    start_on(group, "0.2.0")
    group.kill("east")
    cuts = group.status("west")["committed_cut"]
    group.kill("west")
    data = group.scratch / "data"
    own = data.rename(group.scratch / "own")
    group.start()
    wait_until(lambda: group.status("west")["committed_cut"] > cuts + 20, "the trial to run")
    group.wait_until_replicated()
    group.kill("")
    shard = "west-0/shards/shard-0"
    shutil.rmtree(own / shard)
    (data / shard).rename(own / shard)
    shutil.rmtree(data)
    own.rename(data)

    stored = (data / shard / "superblock").read_bytes()
    group.program = BIN / "tidemark"
    for node in NODES[:3]:
        group.start_etcd(node)
        group.start_node(node)
    wait_until(lambda: "as committed, which" in (group.scratch / "west-0.log").read_text(),
               "the node to object")
    assert (data / shard / "superblock").read_bytes() == stored
