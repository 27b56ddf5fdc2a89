#!/usr/bin/python3
"""Runs one `tidemark-lab bench` scenario, and prints a short line for each of its servers.

    experiments/figures/row.py LABEL LAB-PROGRAM SCENARIO [OPTION...]
    experiments/figures/row.py --touch-memory

Times are in ms: p50, p99, p99.9 and the slowest. `us` is the processor time of a write: the
source's, and all nodes'. A virtual machine's untouched memory is slow, so touch it first.
"""
import json
import mmap
import os
import subprocess
import sys
import time
from typing import Any

Figures = dict[str, Any]


def touch_memory() -> None:
    cores = len(os.sched_getaffinity(0))
    share = os.sysconf("SC_AVPHYS_PAGES") * mmap.PAGESIZE * 9 // 10 // cores
    for _ in range(cores):
        if os.fork() == 0:
            with mmap.mmap(-1, share, mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
                time.sleep(15)  # Or the others would touch the same pages.
            os._exit(0)
    for _ in range(cores):
        os.wait()


def times(figures: Figures | None) -> str:
    values = [value * 1e3 for value in (figures or {}).values()]
    return "/".join(f"{value:.3g}" if value < 100 else f"{value:.0f}" for value in values)


def open_loop(server: Figures) -> str:
    costs = server["each_write"]
    line = (f"{server['writes_per_second']:.0f}/s {times(server['latency'])} "
            f"us={costs['source_cpu_seconds'] * 1e6:.0f};{costs['all_cpu_seconds'] * 1e6:.0f}")
    if server["given_up"]:
        line += f" gave-up={server['given_up']}"
    if "read_latency" in server:
        line += f" reads={times(server['read_latency'])}"
    if "lag" in server:
        line += (f" lag={times(server['lag'])} hold={server['longest_hold_seconds'] * 1e3:.2g}"
                 f" mirrored={server['shards_mirrored']}")
    if "THREADS" in os.environ:
        line += "".join(f" {name}:{thread['cpu_seconds'] * 1e6:.0f}"
                        for name, thread in costs["threads"].items()
                        if thread["cpu_seconds"] > 1e-6)
    return line


def ceilings(server: Figures) -> str:
    return " ".join(f"{row}@{depth}={rate:.0f}" for row, depths in server["rates"].items()
                    for depth, rate in depths.items()) + f" {server.get('shards_mirrored', '')}"


def cold(server: Figures) -> str:
    return " ".join(f"{name}={row['pages_per_second']} {times(row['latency'])}"
                    f" written={row['disk_for_each_byte']['written'] or 0:.2f}"
                    f" lag={row.get('standby', {}).get('most_lag_seconds', 0):.1f}s"
                    for name, row in server.items()
                    if name.startswith(("at_", "flat_"))) + f" {server.get('shards', '')}"


def main(label: str, lab: str, scenario: str, *options: str) -> None:
    began = time.monotonic()
    ran = subprocess.run([lab, "bench", scenario, "--json", *options], capture_output=True,
                         text=True)
    label += f" ({time.monotonic() - began:.0f}s)"
    if ran.returncode != 0:  # Also for a wrong image.
        return print(label, "FAILED", ran.stderr[-250:].strip())
    report = json.loads(ran.stdout)
    if scenario == "handover":
        return print(label, *(f"{step}={times(report[step])}"
                              for step in ("move", "move_home", "loss")))
    in_words = {"ceilings": ceilings, "cold": cold}.get(scenario, open_loop)
    for name, server in report["servers"].items():
        print(label, name, in_words(server))


if sys.argv[1:] == ["--touch-memory"]:
    touch_memory()
else:
    main(*sys.argv[1:])
