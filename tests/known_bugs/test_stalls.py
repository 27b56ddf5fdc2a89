"""Open bugs that leave no image, or make a command or a write wait, on real processes."""

import json
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from expected import may_show, promise
from harness import BIN, Lab, run


@may_show("K58: a write of 32 MiB holds the node's other replies for over 2 ms.")
def test_a_large_write_holds_no_other_reply(lab: Lab) -> None:
    lab.up(hosts=1, no_replication=True, journal_size="256MiB")
    reader, longest = lab.connect("east", "db000.log"), []
    write = [sys.executable, "-m", "nbd", "--uri", lab.exports("east")["db000.data"],
             "--command", "h.pwrite(b'mail' * (8 << 20), 0)"]
    for _ in range(9):
        longest.append(0.0)
        with subprocess.Popen(write) as writer:
            while writer.poll() is None:
                began = time.perf_counter()
                reader.pread(512, 0)
                longest[-1] = max(longest[-1], time.perf_counter() - began)
        assert writer.returncode == 0
    with promise():
        assert statistics.median(longest) < 0.002, longest


@may_show("K58: a write of 32 MiB holds the later writes of its shard for over 2 ms.")
def test_a_large_write_holds_no_other_write(lab: Lab) -> None:
    lab.up(hosts=1, no_replication=True, journal_size="256MiB")
    log, data = (lab.connect("east", f"db000.{name}") for name in ("log", "data"))
    longest = []
    for _ in range(9):
        longest.append(0.0)
        with ThreadPoolExecutor() as pool:
            large = pool.submit(data.pwrite, b"mail" * (8 << 20), 0)
            while not large.done():
                began = time.perf_counter()
                log.pwrite(b"log." * 128, 0)
                longest[-1] = max(longest[-1], time.perf_counter() - began)
        large.result()
    with promise():
        assert statistics.median(longest) < 0.002, longest


@may_show("K57: replication adds over 1 ms to a write's p99.")
def test_replication_adds_at_most_a_millisecond() -> None:
    """At a thirtieth of the peak, as the whole needs a machine to itself."""
    def p99(**options: Any) -> float:
        report = run(BIN / "tidemark-lab", "bench", "steady", json=True, hosts=3, standby_nodes=2,
                     rate=5000, duration="5s", volume_size="64MiB", **options).stdout
        return json.loads(report)["writes"]["latency"]["p99_seconds"]
    added = p99() - p99(no_replication=True)
    with promise():
        assert added <= 0.001
