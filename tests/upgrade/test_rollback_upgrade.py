"""A rollback that release 0.2.0 left half done, and that this build takes over."""

import json
import random
import re
import subprocess

from deployment import Deployment
from harness import BIN, wait_until
from upgrade.test_released import await_loss, lose_disk

RELEASED = BIN.parent / "release-0.2.0" / "bin" / "tidemark"
NODES = [f"{site}-{index}" for site in ("west", "east") for index in range(3)]
VOLUME, SIZE = "db000.data", 8 << 20
GOOD, DAMAGED = (random.Random(seed).randbytes(SIZE) for seed in (1, 2))


def leave_half_done(group: Deployment) -> str:
    """Gives the snapshot that undoes it."""
    assert RELEASED.exists(), "`make released` builds it, from the repository's history"
    group.program = group.command_program = RELEASED
    group.init(log_size=SIZE, data_size=SIZE)
    group.start()
    wait_until(lambda: group.status("east")["serving"], "the east to serve")
    group.connect("east", VOLUME).pwrite(GOOD, 0)
    group.wait_until_replicated()
    group.tidemark("snapshot", "create", "good", site="west")
    group.tidemark("rollback", "db000", site="east", to="good", yes=True)  # An older undo.
    group.connect("east", VOLUME).pwrite(DAMAGED, 0)
    group.wait_until_replicated()
    with subprocess.Popen([RELEASED, "rollback", "db000", "--config", group.config, "--site",
                           "east", "--to", "good", "--rate", "100kB/s", "--yes"], text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as slow:
        assert slow.stdout
        said = ""
        while "% compared" not in said:
            line = slow.stdout.readline()
            assert line, said
            said += line
        slow.kill()
    [undo] = re.findall(r"rollback-\w+-undo", said)
    return str(undo)


def upgrade(group: Deployment) -> None:
    group.program = group.command_program = BIN / "tidemark"
    for node in NODES:
        group.processes[node].terminate()
    for node in NODES:
        group.processes[node].wait()
        group.start_node(node)


def test_it_is_not_attached_after_that_release_has_promoted_it(group: Deployment) -> None:
    undo = leave_half_done(group)
    group.wait_until_replicated()
    group.tidemark("promote", site="west", yes=True)
    upgrade(group)
    wait_until(lambda: group.status("west")["serving"], "the west to serve")
    refused = group.tidemark("attach", site="west", yes=True, check=False)
    assert refused.returncode == 1 and f"--to {undo}" in refused.stderr
    wait_until(lambda: group.tidemark("rollback", "db000", site="west", to=undo, yes=True),
               "the rollback")
    group.tidemark("attach", site="west", yes=True)
    assert group.connect("west", VOLUME).pread(SIZE, 0) == DAMAGED


def test_the_promoted_half_keeps_its_undo_and_its_mark(group: Deployment) -> None:
    undo = leave_half_done(group)
    group.wait_until_replicated()
    group.tidemark("promote", site="west", yes=True)
    upgrade(group)
    wait_until(lambda: group.status("west")["serving"], "the west to serve")
    kept = group.tidemark("snapshot", "delete", undo, site="west", check=False)
    assert kept.returncode == 1 and "a rollback is using" in kept.stderr
    assert f"--to {undo}" in str(group.status("west")["problems"])


def test_it_is_not_attached_though_that_release_has_deleted_its_undo(group: Deployment) -> None:
    undo = leave_half_done(group)
    group.wait_until_replicated()
    group.tidemark("promote", site="west", yes=True)

    def has_deleted_all() -> bool:  # That release refuses while a copy changes its role.
        listed = json.loads(group.tidemark("snapshot", "list", site="west", json=True).stdout)
        for snapshot in listed:
            group.tidemark("snapshot", "delete", snapshot["name"], site="west")
        return not listed
    wait_until(has_deleted_all, "the deletions")
    upgrade(group)
    wait_until(lambda: group.status("west")["serving"], "the west to serve")
    refused = group.tidemark("attach", site="west", yes=True, check=False)
    assert refused.returncode == 1 and undo in refused.stderr
    group.tidemark("attach", "db000", site="west", yes=True, even_if_mixed=True)


def test_it_keeps_its_snapshots_and_can_be_finished_and_undone(group: Deployment) -> None:
    undo = leave_half_done(group)
    upgrade(group)
    wait_until(lambda: "rollback db000 --to good" in str(group.status("east")["problems"]),
               "the status to name the rollback")
    group.wait_until_replicated()
    for snapshot in "good", undo:
        kept = group.tidemark("snapshot", "delete", snapshot, site="west", check=False)
        assert kept.returncode == 1 and "a rollback is using" in kept.stderr

    done = json.loads(group.tidemark("rollback", "db000", site="east", to="good", yes=True,
                                     json=True).stdout)
    assert done["undo"] == {"db000": undo}
    assert group.connect("east", VOLUME).pread(SIZE, 0) == GOOD
    group.tidemark("rollback", "db000", site="east", to=undo, yes=True)
    assert group.connect("east", VOLUME).pread(SIZE, 0) == DAMAGED


def test_it_is_not_attached_though_that_release_has_restored_its_shard(group: Deployment) -> None:
    leave_half_done(group)
    group.wait_until_replicated()
    group.kill("east")
    group.tidemark("promote", site="west", yes=True)
    wait_until(lambda: group.status("west")["serving"], "the west to serve")
    wait_until(lambda: group.status("west")["second_copy_lag_seconds"] is not None, "second copies")
    lose_disk(group, "west-0")
    group.start_node("west-0")
    await_loss(group, "west")
    wait_until(lambda: group.tidemark("restore", site="west", yes=True), "a restore", 30)
    upgrade(group)
    group.confirm("west")
    wait_until(lambda: group.status("west")["serving"], "the west to serve")
    refused = group.tidemark("attach", "db000", site="west", yes=True, check=False)
    assert refused.returncode == 1 and "--even-if-mixed" in refused.stderr
    group.tidemark("attach", "db000", site="west", yes=True, even_if_mixed=True)
