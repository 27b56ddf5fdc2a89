#!/usr/bin/python3
"""The standby's lag through a burst and the loss of a source host, on tmpfs. Needs root.

    experiments/figures/burst_and_loss.py BIN

A fifth of the customer's hosts and link take 20,000 writes a second, with 45,000 from second 20 to
50. A host and its disks go at second 90. Prints each second's greatest lag in ms, and the check.
"""
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PHASES = "20000:20s", "45000:30s", "20000:60s"
LOSS_AT = 90


def greatest_lags(record: Path) -> list[int]:
    samples = json.loads(next(record.glob("*.manifest")).read_text())["lag_samples"]
    lags: dict[int, int] = {}
    for sample in samples:
        second = (sample["asked_at_boot_ns"] - samples[0]["asked_at_boot_ns"]) // 10**9
        lags[second] = max(lags.get(second, -1), sample["lag_ns"] // 10**6)
    return [lags.get(second, -1) for second in range(max(lags) + 1)]


def measure(programs: str, scratch: Path) -> None:
    lab = f"{programs}/tidemark-lab"
    folder, config = f"--dir={scratch}/lab", f"--config={scratch}/lab/cluster.toml"
    record = f"--record={scratch}/record"

    def run(*words: str) -> str:
        return subprocess.check_output(words, text=True)
    try:
        run(lab, "up", folder, "--hosts=12", "--standby-nodes=3", "--databases=80", "--split",
            "--volume-size=64MiB", "--bandwidth=60MB/s", "--set=replication.source_copies=2")
        load = subprocess.Popen([lab, "load", config, record, "--site=east", "--mix=peak",
                                 "--eager", "--watch-lag=west", "--json",
                                 *(f"--phase={phase}" for phase in PHASES)], stdout=subprocess.PIPE)
        time.sleep(LOSS_AT)
        run(lab, "wipe", folder, "east-5")
        load.communicate()
        print(*greatest_lags(scratch / "record"))
        run(lab, "kill", folder, "east")
        run(f"{programs}/tidemark", "promote", config, "--site=west", "--yes")
        print(run(lab, "check", config, record, "--site=west")[:300])
    finally:
        run(lab, "down", folder)


with tempfile.TemporaryDirectory(dir="/dev/shm") as temporary:
    measure(sys.argv[1], Path(temporary))
