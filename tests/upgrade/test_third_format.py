"""What releases 0.2.0 and 0.2.1 stored, and this build takes over."""

import os
import time
import tomllib
from contextlib import suppress

import nbd
import pytest

from deployment import Deployment
from drills import connect, next_point, start_drill
from harness import BIN, wait_until

NODES = [f"{site}-{index}" for site in ("west", "east") for index in range(3)]
VOLUME = "db000.log"
LENGTH = 400_000


@pytest.fixture(params=["0.2.0", "0.2.1"])
def old(group: Deployment, request: pytest.FixtureRequest) -> Deployment:
    group.program = group.command_program = BIN.parent / f"release-{request.param}/bin/tidemark"
    assert group.program.exists(), "`make released` builds it, from the repository's history"
    return group


def kill(group: Deployment, *nodes: str) -> None:
    for node in nodes:
        group.processes[node].kill()
    for node in nodes:
        group.processes[node].wait()


def upgrade_part_way(group: Deployment) -> None:
    """One node of each site is killed as soon as it has begun to upgrade its stores."""
    for node in "west-0", "east-0":
        group.start_node(node)
        superblocks = list(group.scratch.glob(f"data/{node}/shards/*/superblock"))
        wait_until(lambda: any(path.read_bytes()[16] == 4 for path in superblocks), "format 4")
        kill(group, node)


def crash_and_upgrade(group: Deployment, source: str = "east") -> None:
    kill(group, *NODES)
    group.program = group.command_program = BIN / "tidemark"
    upgrade_part_way(group)
    for node in NODES:
        group.start_node(node)
    wait_until(lambda: group.status(source)["serving"], "the source to serve", 120)


def write(group: Deployment) -> bytes:
    group.connect("east", VOLUME).pwrite(content := os.urandom(LENGTH), 0)
    return content


def fail_over(group: Deployment) -> None:
    group.wait_until_replicated()
    group.kill("east")
    group.tidemark("promote", site="west", yes=True)


def read_snapshot(group: Deployment, name: str) -> bytes:
    lines = group.tidemark("snapshot", "exports", name, site="west").stdout.splitlines()
    return bytes(connect(dict(line.split() for line in lines)[VOLUME]).pread(LENGTH, 0))


@pytest.mark.parametrize("old", ["0.2.1"], indirect=True)
def test_no_copy_moves_and_none_is_rebuilt_unasked(old: Deployment) -> None:
    def copies() -> dict[str, int]:
        return {str(path): path.stat().st_ino
                for path in old.scratch.glob("data/*/shards/*/volumes/*")}

    old.init()
    old.start()
    write(old)
    wait_until(lambda: len(copies()) == 4 * 6, "four copies of each volume")
    old.wait_until_replicated()
    before = copies()
    crash_and_upgrade(old)
    old.tidemark("reload", site="east", yes=True)
    old.wait_until_replicated()
    kill(old, "west-0")
    wait_until(lambda: [one["waits_for"] for one in old.status("west")["to_rebuild"]]
               == ['failover.rebuild_after is "never"'], "the status to say why not")
    assert copies() == before and not list(old.scratch.glob("data/*/rosters"))


def test_snapshots_points_and_unshipped_writes_open_whole(old: Deployment) -> None:
    old.init()
    old.add_setting("history", 'window = "10min"\ninterval = "1s"')
    old.start()
    snapshots = {}
    for name in "monday", "tuesday":
        snapshots[name] = write(old)
        old.wait_until_replicated()
        old.tidemark("snapshot", "create", name, site="west")
    at_point = write(old)
    old.wait_until_replicated()
    point = next_point(old)
    kill(old, *NODES[:3])
    unshipped = write(old)

    crash_and_upgrade(old)
    assert old.connect("east", VOLUME).pread(LENGTH, 0) == unshipped
    old.wait_until_replicated()
    assert connect(start_drill(old, at=point)[VOLUME]).pread(LENGTH, 0) == at_point
    assert {name: read_snapshot(old, name) for name in snapshots} == snapshots
    fail_over(old)
    assert old.connect("west", VOLUME).pread(LENGTH, 0) == unshipped
    assert {name: read_snapshot(old, name) for name in snapshots} == snapshots


def test_a_moved_shard_opens_whole_and_moves_home(old: Deployment) -> None:
    def owners() -> list[str]:
        return [place["node"] for _, place in sorted(old.status("east")["shards"].items())]

    def move(**options: bool) -> None:
        wait_until(lambda: all(place["can_hand_over"]
                               for place in old.status("east")["shards"].values()), "local copies")
        old.tidemark("move", "east-0", site="east", yes=True, **options)

    old.init()
    old.start()
    write(old)
    move()
    moved = owners()
    assert "east-0" not in moved
    written = write(old)

    crash_and_upgrade(old)
    assert owners() == moved
    assert old.connect("east", VOLUME).pread(LENGTH, 0) == written
    move(home=True)
    assert "east-0" in owners()
    assert old.connect("east", VOLUME).pread(LENGTH, 0) == written
    fail_over(old)
    assert old.connect("west", VOLUME).pread(LENGTH, 0) == written


@pytest.mark.parametrize("heir_has_heard", [False, True])
def test_a_handover_that_was_under_way_ends(old: Deployment, heir_has_heard: bool) -> None:
    def logs(text: str) -> bool:
        return any(text in log.read_text() for log in old.scratch.glob("east-?.log"))

    def can_hand_over() -> bool:
        return bool(old.status("east")["shards"]["shard-0"]["can_hand_over"])

    old.init()
    old.start()
    written = write(old)
    old.wait_until_replicated()
    wait_until(can_hand_over, "a local copy")
    wait_until(lambda: old.status("east")["mirrored_shards"] == 3, "mirrors")
    kill(old, "east-0")
    wait_until(lambda: logs("standing in for its node") and can_hand_over(), "the seal")
    deadline = time.monotonic() + 60
    while heir_has_heard and not logs("was handed over to this node"):
        assert time.monotonic() < deadline
        time.sleep(0.001)  # It would serve within tens of milliseconds.

    kill(old, *reversed(NODES))
    old.program = old.command_program = BIN / "tidemark"
    for node in NODES:
        if node != "east-0":
            old.start_node(node)
    # As docs/upgrading.md says of a host that is down: no earlier release watched etcd's restarts.
    wait_until(lambda: old.tidemark("confirm", site="east", trust_etcd=True, yes=True), "the word")
    wait_until(lambda: old.status("east")["serving"], "the heir")
    assert old.connect("east", VOLUME).pread(LENGTH, 0) == written
    old.start_node("east-0")
    written = write(old)
    fail_over(old)
    assert old.connect("west", VOLUME).pread(LENGTH, 0) == written


def test_a_rejoin_that_was_under_way_ends_and_fails_back(old: Deployment) -> None:
    old.init()
    old.start()
    write(old)
    old.wait_until_replicated()
    kill(old, *NODES[:3])
    unshipped = write(old)
    kill(old, *NODES[3:])
    for node in NODES[:3]:
        old.start_node(node)
    wait_until(lambda: old.status("west")["promotable"], "the image")
    old.tidemark("promote", site="west", yes=True)
    old.connect("west", VOLUME).pwrite(promoted := os.urandom(LENGTH), 0)
    for node in NODES[3:]:
        old.start_node(node)
    wait_until(lambda: old.status("east")["state"] == "fenced", "the east to be fenced")
    wait_until(lambda: old.tidemark("rejoin", site="east", yes=True, no_wait=True), "a rejoin", 30)

    crash_and_upgrade(old, "west")
    old.wait_until_replicated("east")
    wait_until(lambda: any(path.read_bytes().startswith(unshipped) for path in
                           old.scratch.rglob(f"salvage/*/{VOLUME}.changes")), "the old writes")
    old.kill("west")
    old.tidemark("promote", site="east", yes=True)
    assert old.connect("east", VOLUME).pread(LENGTH, 0) == promoted


@pytest.mark.parametrize("old", ["0.2.0"], indirect=True)
def test_a_store_that_its_superblock_stopped_opens_whole(old: Deployment) -> None:
    names = [f"{index:064}" for index in range(1410)]  # They fit, until some are written.
    old.init()
    shard = min(tomllib.loads((old.dir / "operator/cluster.toml").read_text())["shards"])
    for config in old.dir.rglob("cluster.toml"):
        with config.open("a") as file:
            file.writelines(f'\n[[shards.{shard}.volumes]]\nname = "{name}"\nsize = "16MiB"\n'
                            for name in names)

    def has_layout(node: str) -> bool:
        """Each of the two slots then names a volume twice."""
        superblock = old.scratch / "data" / node / "shards" / shard / "superblock"
        return superblock.read_bytes().count(names[-1].encode()) == 4

    # A store that is made once the group has a config takes 4 bytes more a volume, and would stop
    # before any write. The group has none until every node runs, and west-2 has no such store.
    old.launch(but="west-2")
    wait_until(lambda: all(map(has_layout, ["east-0", "east-1", "west-0", "west-1"])), "the stores")
    old.start_node("west-2")
    wait_until(lambda: all("runs on the group's config" in log.read_text()
                           for log in old.scratch.glob("*-?.log")), "the group's config")
    wait_until(lambda: old.status("east")["serving"], "the east to serve")
    uris = dict(line.split() for line in old.tidemark("exports", site="east").stdout.splitlines())
    answered = []
    with suppress(nbd.Error):
        for name in names:
            connect(uris[name]).pwrite(name.encode(), 0)
            answered.append(name)
    wait_until(lambda: "cannot hold" in (old.scratch / "east-0.log").read_text(), "it to stop")
    assert answered

    crash_and_upgrade(old)
    old.connect("east", names[-1]).pwrite(names[-1].encode(), 0)
    fail_over(old)
    uris = dict(line.split() for line in old.tidemark("exports", site="west").stdout.splitlines())
    assert [name for name in [*answered, names[-1]]
            if connect(uris[name]).pread(64, 0) != name.encode()] == []
