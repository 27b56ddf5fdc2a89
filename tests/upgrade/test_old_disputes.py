"""A dispute that release 0.2.0 found is settled after the upgrade."""

import os

import nbd
import pytest

from deployment import Deployment
from harness import BIN, wait_until
from steps import BLOCK, MAIL, MIB

NODES = [f"{site}-{index}" for site in ("west", "east") for index in range(3)]


def use(group: Deployment, release: str = "") -> None:
    folder = BIN.parent / f"release-{release}/bin" if release else BIN
    group.program = group.command_program = folder / "tidemark"


def stop(group: Deployment) -> None:
    for node in NODES:
        group.processes[node].terminate()
    for node in NODES:
        group.processes[node].wait()


def start(group: Deployment, release: str = "") -> None:
    use(group, release)
    for node in NODES:
        group.start_node(node)


def delete_disputed_files(group: Deployment) -> None:
    for disputed in group.scratch.glob("data/*/shards/*/disputed/*"):
        disputed.unlink()


def await_comparisons(group: Deployment, count: int) -> None:
    wait_until(lambda: (group.scratch / "east-0.log").read_text().count("has compared") >= count,
               "the comparison to end")


@pytest.mark.parametrize("is_open", [True, False], ids=["open", "deleted"])
def test_a_dispute_from_before_the_upgrade_is_settled(group: Deployment, is_open: bool) -> None:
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
    start(group, "0.2.0")
    wait_until(lambda: group.status("east")["disputed_files"], "a dispute")
    await_comparisons(group, 1)
    stop(group)
    if not is_open:
        delete_disputed_files(group)
    start(group)
    wait_until(lambda: group.status("east")["disputed_files"], "the dispute")
    if not is_open:
        await_comparisons(group, 2)
    delete_disputed_files(group)
    for site in "east", "west":
        wait_until(lambda: group.tidemark("status", "--check", site=site), f"{site} to be well")
    group.tidemark("switchover", site="west", yes=True)
    assert group.connect("west", "db000.data").pread(BLOCK, 2 * BLOCK) == MAIL
