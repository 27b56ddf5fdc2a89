"""What the release of format 2 left behind in a crash, and this build takes over."""

import os
from pathlib import Path

import pytest

from deployment import Deployment
from drills import connect, next_point, start_drill
from harness import BIN, wait_until

RELEASED = BIN.parent / "release-format-2" / "bin" / "tidemark"
VOLUME = "db000.log"


def crash_with_writes_in_the_journal(group: Deployment, last: int) -> tuple[bytes, Path]:
    """Gives what was answered, and the shard's folder. No other machine has those writes."""
    assert RELEASED.exists(), "`make released` builds it, from the repository's history"
    group.program = group.command_program = RELEASED
    group.init()
    group.add_setting("replication", 'mirrors = "off"')
    group.start()
    wait_until(lambda: group.status("east")["serving"], "the east to serve")
    for node in ("west-0", "west-1", "west-2"):
        group.processes[node].kill()
    volume, written = group.connect("east", VOLUME), b""
    for length in [2700] * 60 + [1 << 19, 1, last]:
        volume.pwrite(data := os.urandom(length), len(written))
        written += data
    for node in ("east-0", "east-1", "east-2"):
        group.processes[node].kill()
        group.processes[node].wait()
    [journal] = [path for path in group.scratch.glob("**/east-*/shards/*/journal")
                 if written[-last:][:16] in path.read_bytes()]
    return written, journal.parent


def upgrade(group: Deployment) -> None:
    group.program = group.command_program = BIN / "tidemark"
    for site in ("west", "east"):
        for index in range(3):
            group.start_node(f"{site}-{index}")


def spoil(path: Path, content: bytes, sectors: int) -> None:
    with open(path, "r+b") as file:
        at = file.read().index(content) // 4096 * 4096
        os.pwrite(file.fileno(), os.urandom(sectors * 4096), at)


@pytest.mark.parametrize("last, bad_sectors", [(8192, 0), (8192, 1), (1 << 18, 1)])
def test_every_answered_write_is_kept(group, last, bad_sectors):
    written, shard = crash_with_writes_in_the_journal(group, last)
    spoil(shard / "journal", written[-last:][:16], bad_sectors)
    upgrade(group)
    wait_until(lambda: group.status("east")["serving"], "the east to serve")
    assert group.connect("east", VOLUME).pread(len(written), 0) == written
    group.wait_until_replicated()
    group.kill("east")
    group.tidemark("promote", site="west", yes=True)
    assert group.connect("west", VOLUME).pread(len(written), 0) == written


@pytest.mark.parametrize("loses_witness", [False, True])
def test_wide_damage_in_the_last_sync_is_refused(group, loses_witness):
    written, shard = crash_with_writes_in_the_journal(group, 16384)
    spoil(shard / "journal", written[-16384:][:16], 2)
    if loses_witness:
        (shard / "witness").write_bytes(os.urandom(16384))
    upgrade(group)
    said = "witness is damaged" if loses_witness else "is damaged at position"
    wait_until(lambda: said in str(group.status("east")["problems"]), "the refusal")
    assert not group.status("east")["serving"]


def test_its_history_gives_drills_snapshots_and_promotions(group: Deployment) -> None:
    def write(content: bytes) -> None:
        group.connect("east", VOLUME).pwrite(content, 0)
        group.wait_until_replicated()

    group.program = group.command_program = RELEASED
    group.init()
    group.add_setting("history", 'window = "10min"\ninterval = "1s"')
    group.start()
    wait_until(lambda: group.status("east")["serving"], "the east to serve")
    past = {}
    for length in 200_000, 300_000:
        write(content := os.urandom(length))
        past[next_point(group)] = content.ljust(400_000, b"\0")
    write(os.urandom(100_000))
    group.program = group.command_program = BIN / "tidemark"
    for node in (f"{site}-{index}" for site in ("west", "east") for index in range(3)):
        group.processes[node].kill()
        group.processes[node].wait()
    upgrade(group)
    wait_until(lambda: group.status("east")["serving"], "the east to serve")
    write(os.urandom(400_000))
    (first, oldest), (second, newer) = past.items()
    assert connect(start_drill(group, at=second)[VOLUME]).pread(400_000, 0) == newer
    group.tidemark("snapshot", "create", "old", site="west", at=first)
    group.kill("east")
    group.tidemark("promote", site="west", yes=True, at=second)
    assert group.connect("west", VOLUME).pread(400_000, 0) == newer
    lines = group.tidemark("snapshot", "exports", "old", site="west").stdout.splitlines()
    assert connect(dict(line.split() for line in lines)[VOLUME]).pread(400_000, 0) == oldest
