#!/usr/bin/python3
"""Follows the lag, and the link's queue and drops, through the surges of `--mix peak`. Needs root.

    experiments/lag/surges.py BIN SECONDS [HOSTS MEGABYTES_PER_SECOND SHARE] [--timeline]
"""
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def main(folder: str, seconds: str, hosts: str = "8", link: str = "30", share: str = ".88") -> None:
    program, rate = f"{folder}/tidemark-lab", float(link) * 1e6
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        def lab(*words: str) -> str:
            return subprocess.check_output([program, *words, f"--dir={scratch}/lab"], text=True)
        try:
            lab("up", f"--hosts={hosts}", f"--databases={3 * int(hosts)}", "--standby-nodes=3",
                "--split", f"--bandwidth={link}MB/s")
            pid = json.loads(lab("ps", "--json"))["east-0"]["pid"]
            load = subprocess.Popen(
                [program, "load", f"--config={scratch}/lab/cluster.toml", "--site=east",
                 f"--record={scratch}/record", "--mix=peak", "--content=encrypted",
                 f"--rate={float(link) * float(share)}MB/s", f"--duration={seconds}s",
                 "--watch-lag=west"], stdout=subprocess.DEVNULL)
            rows = []
            while load.poll() is None:
                said = subprocess.check_output(
                    ["nsenter", f"--target={pid}", "--net", "tc", "-s", "-j", "qdisc", "show",
                     "dev", "wan"])
                rows.append((time.clock_gettime(time.CLOCK_BOOTTIME), json.loads(said)[-1]))
                time.sleep(0.02 if "--timeline" in sys.argv else 1)
        finally:
            lab("down")
        manifest = json.loads(next(Path(scratch, "record").glob("*.manifest")).read_text())
    lags = [(one["asked_at_boot_ns"] / 1e9, one["lag_ns"] / 1e6) for one in manifest["lag_samples"]]
    for (began, before), (ended, after) in zip(rows, rows[1:] if "--timeline" in sys.argv else []):
        busy = (after["bytes"] - before["bytes"]) / (ended - began) / rate
        print(f"{began - lags[0][0]:6.2f} {busy:.0%} queue {after['backlog'] / rate * 1e3:.0f}",
              "drops", after["drops"] - before["drops"],
              f"lag {max((lag for at, lag in lags if began <= at < ended), default=0):.0f}")
    settled = sorted(lag for at, lag in lags if at > lags[0][0] + 2)
    print(*(f"p{part * 100:g} {settled[int((len(settled) - 1) * part)]:.0f}"
            for part in (0.5, 0.99, 0.999, 1)), "drops", rows[-1][1]["drops"])


main(*(word for word in sys.argv[1:] if word != "--timeline"))
