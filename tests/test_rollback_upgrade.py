"""A rollback that release 0.2.0 left half done, and that this build takes over."""

import json
import random
import re
import subprocess

from deployment import Deployment
from harness import BIN, wait_until

RELEASED = BIN.parent / "release-0.2.0" / "bin" / "tidemark"
NODES = [f"{site}-{index}" for site in ("west", "east") for index in range(3)]
VOLUME, SIZE = "db000.data", 8 << 20


def test_it_keeps_its_snapshots_and_can_be_finished_and_undone(group: Deployment) -> None:
    assert RELEASED.exists(), "`make released` builds it, from the repository's history"
    good, damaged = (random.Random(seed).randbytes(SIZE) for seed in (1, 2))
    group.program = group.command_program = RELEASED
    group.init(log_size=SIZE, data_size=SIZE)
    group.start()
    wait_until(lambda: group.status("east")["serving"], "the east to serve")
    group.connect("east", VOLUME).pwrite(good, 0)
    group.wait_until_replicated()
    group.tidemark("snapshot", "create", "good", site="west")
    group.tidemark("rollback", "db000", site="east", to="good", yes=True)  # An older undo.
    group.connect("east", VOLUME).pwrite(damaged, 0)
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

    group.program = group.command_program = BIN / "tidemark"
    for node in NODES:
        group.processes[node].terminate()
    for node in NODES:
        group.processes[node].wait()
        group.start_node(node)
    wait_until(lambda: "rollback db000 --to good" in str(group.status("east")["problems"]),
               "the status to name the rollback")
    group.wait_until_replicated()
    for snapshot in "good", undo:
        kept = group.tidemark("snapshot", "delete", snapshot, site="west", check=False)
        assert kept.returncode == 1 and "a rollback is using" in kept.stderr

    done = json.loads(group.tidemark("rollback", "db000", site="east", to="good", yes=True,
                                     json=True).stdout)
    assert done["undo"] == {"db000": undo}
    assert group.connect("east", VOLUME).pread(SIZE, 0) == good
    group.tidemark("rollback", "db000", site="east", to=undo, yes=True)
    assert group.connect("east", VOLUME).pread(SIZE, 0) == damaged
