"""Open bugs of `trust-volume` and `copies-disputed`."""

import random

from deployment import Deployment
from expected import may_show, promise
from harness import wait_until
from steps import MIB

VOLUME = "old.data"
FIRST, SECOND = (random.Random(seed).randbytes(MIB) for seed in (1, 2))


def stop(group: Deployment, node: str) -> None:
    group.processes[node].terminate()
    group.processes[node].wait()


def wait_until_all_is_well(group: Deployment) -> None:
    for site in "east", "west":
        wait_until(lambda: group.tidemark("status", "--check", site=site), f"{site} to be well")


def trust_another_file(group: Deployment) -> None:
    """The operator replaces an adopted file, and does as `status` then says."""
    path, other = group.scratch / "adopted.raw", group.scratch / "other.raw"
    path.write_bytes(FIRST)
    group.init("--adopt", VOLUME, MIB, group.hosts["east"][0], path)
    group.start()
    wait_until_all_is_well(group)
    stop(group, "east-0")
    other.write_bytes(SECOND)
    other.replace(path)
    group.start_node("east-0")
    mark = group.scratch / f"data/east-0/shards/shard-0/trust-volume-{VOLUME}"
    wait_until(lambda: str(mark) in str(group.status("east")["problems"]), "the advice")
    stop(group, "east-0")
    mark.touch()
    group.start_node("east-0")
    wait_until(lambda: group.status("east")["disputed_files"], "a dispute")
    wait_until(lambda: "has compared" in (group.scratch / "east-0.log").read_text().rpartition(
        "trust-volume")[2], "the comparison to end")


@may_show("N71: after trust-volume, a move can serve the local copy's old content.")
def test_a_trusted_volume_reads_the_same_after_a_move(group: Deployment) -> None:
    trust_another_file(group)
    wait_until(lambda: group.tidemark("move", "east-0", site="east", yes=True), "the move")
    is_the_same = group.connect("east", VOLUME).pread(MIB, 0) == SECOND
    with promise():
        assert is_the_same
