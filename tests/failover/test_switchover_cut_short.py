"""A switchover that ends before the old source has rejoined."""

import subprocess
import time

import pytest

from harness import BIN, Lab, wait_until
from harness.programs import words

MAIL = b"mail".ljust(4096)


@pytest.mark.parametrize("source_copies", [1, 2])
def test_new_writes_get_a_second_copy(lab: Lab, source_copies: int) -> None:
    lab.up(volume_size="16MiB", rtt="100ms", set=f"replication.source_copies={source_copies}")
    command = words(BIN / "tidemark", "switchover", config=lab.config, site="west", yes=True)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as switchover:
        assert switchover.stdout
        assert any("west takes writes" in line for line in switchover.stdout)
        switchover.kill()
    lab.kill("east")
    lab.promote()
    lab.connect("west", "db000.data").pwrite(MAIL, 0)
    written = time.monotonic()

    def is_copied() -> bool:
        waited = time.monotonic() - written
        lag = lab.status("west")["second_copy_lag_seconds"]
        return lag is not None and lag < waited
    wait_until(is_copied, "the second copy to have the write", 30)

    owner = lab.status("west")["shards"]["mbx000"]["node"]
    lab.wipe(owner)
    lab.start(owner)
    wait_until(lambda: "disk-lost" in lab.status("west")["problem_codes"], "the loss to show")
    lab.tidemark("restore", site="west", yes=True, without_standby=True)
    assert lab.connect("west", "db000.data").pread(4096, 0) == MAIL
