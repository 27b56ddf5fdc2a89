"""What one write costs its host, in counts. Writes go one at a time, so none shares a cost with
another. A busy machine only makes the run longer, and each bound grows with its length."""

import json
import os
import signal
import time
from pathlib import Path

import pytest

from harness import Lab, wait_until

WRITES = 2000


@pytest.fixture
def host(lab: Lab) -> Path:
    """The folder in /proc of a mirrored host that has a device of its own."""
    lab.up(hosts=3, disks="ext4", disk_size="1GiB", volume_size="64MiB")

    def is_mirrored() -> bool:
        status = lab.tidemark("status", site="east", json=True, details=True, local=True).stdout
        return json.loads(status)["nodes"]["east-0"]["shards"][0]["exposure"] == ""
    wait_until(is_mirrored, "east-0 to be mirrored")
    return Path("/proc") / str(lab.members()["east-0"]["pid"])


def write(lab: Lab) -> None:
    volume = lab.connect("east", "db000.log")
    for index in range(WRITES):
        volume.pwrite(os.urandom(2560), index * 2560)
    volume.shutdown()


def assert_within(count: int, began: float, each_write: float, each_second: float) -> None:
    seconds = time.monotonic() - began
    print(f"counted {count} in {seconds:.1f} s")
    assert 0 < count <= each_write * WRITES + each_second * seconds


def test_flushes_and_wakeups(lab: Lab, host: Path) -> None:
    device = (lab.dir / "data" / "east-0").stat().st_dev
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def flushes() -> int:
        return int(counters.read_text().split()[15])

    def wakeups() -> int:
        return sum(int(status.read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0])
                   for status in host.glob("task/*/status"))

    began, flushed, woken = time.monotonic(), flushes(), wakeups()
    write(lab)
    assert flushes() - flushed >= WRITES
    # Each pause of 20 ms may cost a last word.
    assert_within(flushes() - flushed, began, each_write=1.1, each_second=80)
    assert_within(wakeups() - woken, began, each_write=6, each_second=800)


def test_system_calls(lab: Lab, host: Path) -> None:
    began, summary = time.monotonic(), lab.scratch / "calls"
    tracer = lab.spawn("strace", "strace", "--follow-forks", "--summary-only",
                       "--summary-columns=calls,name", f"--output={summary}", "-p", host.name)
    wait_until(lambda: "attached" in lab.log("strace"), "strace to attach")
    write(lab)
    tracer.send_signal(signal.SIGINT)
    tracer.wait()
    print(summary.read_text())
    calls = int(summary.read_text().split()[-2])
    assert_within(calls, began, each_write=18, each_second=2500)


def test_a_mirror_answers_without_waking_its_loop(lab: Lab, host: Path) -> None:
    def wakeups(of_lanes: bool) -> int:
        mirrors = [Path("/proc") / str(lab.members()[name]["pid"]) for name in ["east-1", "east-2"]]
        return sum(int((task / "status").read_text().split("\nvoluntary_ctxt_switches:")[1]
                       .split()[0])
                   for mirror in mirrors for task in mirror.glob("task/*")
                   if ((task / "comm").read_text() == "lane\n") == of_lanes)

    began, lanes, others = time.monotonic(), wakeups(True), wakeups(False)
    write(lab)
    assert wakeups(True) - lanes >= WRITES / 2
    assert_within(wakeups(False) - others, began, each_write=0.1, each_second=1600)
