"""Open bugs of an upgrade from 0.2.0."""

import os

import nbd

from deployment import Deployment
from drills import connect
from expected import promise, shows
from harness import BIN, wait_until
from steps import BLOCK, MAIL, MIB, takes_writes

NODES = [f"{site}-{index}" for site in ("west", "east") for index in range(3)]


def use(group: Deployment, release: str = "") -> None:
    folder = BIN.parent / f"release-{release}/bin" if release else BIN
    group.program = group.command_program = folder / "tidemark"


def stop(group: Deployment) -> None:
    for node in NODES:
        group.processes[node].terminate()
    for node in NODES:
        group.processes[node].wait()


def upgrade(group: Deployment, release: str = "") -> None:
    stop(group)
    use(group, release)
    for node in NODES:
        group.start_node(node)


@shows("N94: a dispute that 0.2.0 found still clears while the copies differ.")
def test_a_dispute_from_before_the_upgrade_is_settled(group: Deployment) -> None:
    use(group, "0.1.0")
    group.init(log_size=MIB, data_size=MIB, journal_size="1MiB")
    group.start()
    group.connect("east", "db000.data").pwrite(MAIL, 2 * BLOCK, nbd.CMD_FLAG_FUA)
    for _ in range(4):  # So that no journal has that write any more.
        group.connect("east", "db000.log").pwrite(os.urandom(MIB), 0)
        group.wait_until_replicated()
    stop(group)
    with open(group.scratch / "data/west-0/shards/shard-0/volumes/db000.data", "r+b") as file:
        os.pwrite(file.fileno(), b"rot!", 2 * BLOCK)
    upgrade(group, "0.2.0")
    wait_until(lambda: group.status("east")["disputed_files"], "a dispute")
    wait_until(lambda: "has compared" in (group.scratch / "east-0.log").read_text(), "its end")
    upgrade(group)
    wait_until(lambda: group.status("east")["disputed_files"], "the dispute")
    for disputed in group.scratch.glob("data/*/shards/*/disputed/*"):
        disputed.unlink()
    for site in "east", "west":
        wait_until(lambda: group.tidemark("status", "--check", site=site), f"{site} to be well")
    group.tidemark("switchover", site="west", yes=True)
    found = group.connect("west", "db000.data").pread(BLOCK, 2 * BLOCK)
    with promise():
        assert found == MAIL


@shows("N95: after one promotion, the upgrade refuses an export name that clients use.")
def test_an_upgrade_keeps_the_name_that_a_client_uses(group: Deployment) -> None:
    use(group, "0.2.0")
    group.init(log_size=MIB, data_size=MIB)
    group.start()
    prepared = group.tidemark("exports", site="west").stdout.split()[1]
    group.kill("east")
    group.tidemark("promote", site="west", yes=True)
    connect(prepared).pwrite(MAIL, 0)
    for node in NODES[3:]:
        group.start_etcd(node)
    upgrade(group)
    wait_until(lambda: takes_writes(group, "west"), "the site to serve")
    with promise():
        connect(prepared)
