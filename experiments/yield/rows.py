#!/usr/bin/python3
"""Runs the peak once for each row, and changes the nodes' scheduling from outside. Needs root.

    experiments/yield/rows.py BIN SECONDS ROW...

A row is levers joined by "+":

    none     As the nodes set it
    all      A source's serving threads may use every core
    confine  The standby keeps to the cores of background work
    nice     Background work and the whole standby are 10 nicer, and never preempt
    idle     They run as SCHED_IDLE
    east     Those two leave the standby alone
    tls      A source's threads for large messages count as background work
    50ms     The period of cuts
"""
import json
import os
import subprocess
import sys
import threading
from pathlib import Path

CORES = sorted(os.sched_getaffinity(0))
BACKGROUND = CORES[:(3 * len(CORES) + 7) // 8]
PARTS = "p50", "p99", "max"


def change(thread: int, name: str, is_standby: bool, levers: list[str]) -> None:
    is_batch = os.sched_getscheduler(thread) != os.SCHED_OTHER
    waits = is_standby or is_batch or (name == "tls" and "tls" in levers)
    if not waits and "all" in levers:
        os.sched_setaffinity(thread, CORES)
    if name == "cores" or not waits or (is_standby and "east" in levers):
        return
    if "confine" in levers and is_standby:
        os.sched_setaffinity(thread, BACKGROUND)
    if "idle" in levers:
        os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
    if "nice" in levers and os.getpriority(os.PRIO_PROCESS, thread) < 10:
        os.sched_setscheduler(thread, os.SCHED_BATCH, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, thread, 10)


def sweep(program: bytes, levers: list[str], ended: threading.Event) -> None:
    seen: dict[str, int] = {}
    while not ended.wait(0.7):
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
                if words[0] != program or b"node" not in words:
                    continue
                is_standby = any(b"west-" in word for word in words)
                for thread in os.listdir(f"/proc/{pid}/task"):
                    seen[thread] = seen.get(thread, 0) + 1
                    if seen[thread] <= 4:  # A node sets its cores a moment after its start.
                        name = Path(f"/proc/{pid}/task/{thread}/comm").read_text().strip()
                        change(int(thread), name, is_standby, levers)
            except OSError:
                continue


def main(folder: str, seconds: str, *rows: str) -> None:
    for row in rows:
        levers, ended = row.split("+"), threading.Event()
        program = str(Path(folder, "tidemark").resolve())
        threading.Thread(target=sweep, args=[program.encode(), levers, ended]).start()
        period = [f"--set=replication.cut_period={one}" for one in levers if one.endswith("ms")]
        done = subprocess.run([f"{folder}/tidemark-lab", "bench", "steady", "--json", *period,
                               "--volume-size=32MiB", f"--duration={seconds}s"], check=False,
                              env=os.environ | {"TMPDIR": "/dev/shm"}, capture_output=True)
        ended.set()
        if done.returncode != 0:
            print(row, "failed:", done.stderr[-150:], flush=True)
            continue
        found = json.loads(done.stdout)
        rate = found["writes"]["writes_per_second"]
        times = [found["writes"]["latency"][f"{one}_seconds"] * 1e3 for one in PARTS]
        costs = [found["usage"][one]["cores"] / rate * 1e6
                 for one in ("source_nodes", "standby_nodes")]
        print(f"{row}: {rate}/s, ms", *(f"{one:.1f}" for one in times), "us",
              *(f"{one:.0f}" for one in costs), f"lag {found['lag_after_2_s']['p99_seconds']:.2f}",
              "unmirrored", found["shards_not_mirrored"], found["image"]["verdict"], flush=True)


main(*sys.argv[1:])
