"""After the runbook's steps for `trust-volume` and `copies-disputed`, all copies are equal."""

import os

import pytest

from deployment import Deployment
from harness import wait_until

SIZE = 1 << 20
VOLUME = "old.data"


def test_a_trusted_volume_reads_the_same_after_a_move_and_a_failover(group: Deployment) -> None:
    path, other = group.scratch / "adopted.raw", group.scratch / "other.raw"
    folder = group.scratch / "data/east-0/shards/shard-0"

    def can_hand_over() -> bool:
        return bool(group.status("east")["shards"]["shard-0"]["can_hand_over"])

    path.write_bytes(os.urandom(SIZE))
    group.init("--adopt", VOLUME, SIZE, group.hosts["east"][0], path)
    group.start()
    wait_until(can_hand_over, "its local copy")
    for _ in range(20):  # So that the journal no longer has the volume's first copy.
        group.connect("east", "db000.log").pwrite(os.urandom(SIZE), 0)
    group.wait_until_replicated()
    group.processes["east-0"].terminate()
    group.processes["east-0"].wait()
    other.write_bytes(trusted := os.urandom(SIZE))
    other.replace(path)
    (folder / f"trust-volume-{VOLUME}").touch()
    group.start_node("east-0")
    wait_until(lambda: list(folder.glob("disputed/*.east-[12].*")), "a dispute with the local copy")
    wait_until(lambda: group.status("east")["disputed_files"], "its report")
    refused = group.tidemark("move", "east-0", site="east", yes=True, check=False)
    assert refused.returncode != 0 and "disputed" in refused.stdout + refused.stderr

    for file in folder.glob("disputed/*"):
        file.unlink()
    wait_until(can_hand_over, "the dispute to be settled")
    group.tidemark("move", "east-0", site="east", yes=True)
    assert group.connect("east", VOLUME).pread(SIZE, 0) == trusted
    group.wait_until_replicated()
    group.kill("east")
    group.tidemark("promote", site="west", yes=True)
    assert group.connect("west", VOLUME).pread(SIZE, 0) == trusted


@pytest.mark.parametrize("node", ["east-1", "west-0"])
def test_a_trusted_file_of_a_copy_that_does_not_serve_is_compared(group: Deployment,
                                                                  node: str) -> None:
    group.init(log_size=SIZE, data_size=SIZE, journal_size="1MiB")
    group.start()
    group.connect("east", "db000.data").pwrite(mail := os.urandom(SIZE), 0)
    folder = group.scratch / f"data/{node}/shards/shard-0"
    for _ in range(4):  # So that no journal has that write any more.
        group.connect("east", "db000.log").pwrite(os.urandom(SIZE), 0)
        group.wait_until_replicated()
    wait_until(lambda: (folder / "volumes/db000.data").read_bytes() == mail, "the copy to have it")
    wait_until(lambda: group.status("east")["shards"]["shard-0"]["can_hand_over"], "a current copy")
    group.processes[node].terminate()
    group.processes[node].wait()
    (group.scratch / "other.raw").write_bytes(b"junk" + mail[4:])
    (group.scratch / "other.raw").replace(folder / "volumes/db000.data")
    (folder / "trust-volume-db000.data").touch()
    group.start_node(node)
    disputed = group.scratch / "data/east-0/shards/shard-0/disputed"
    wait_until(lambda: list(disputed.glob(f"db000.data.0.{node}.*"))
               or (folder / "volumes/db000.data").read_bytes() == mail, "a dispute, or a repair")
