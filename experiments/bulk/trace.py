#!/usr/bin/python3
"""Runs a command that makes a lab, and prints what each thread of each node did in each interval.

    experiments/bulk/trace.py SECONDS build/bin/tidemark-lab bench bulk --rows copy

For each thread: percent of a core, and MB/s read from and written to its disk. Logs come between.
"""
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

Usage = dict[tuple[str, str, str], Counter[str]]  # By node, thread's name and thread's id.


def usage_under(folder: str) -> Usage:
    usage: Usage = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            if "--name" not in words or words[1] != "node" or folder not in " ".join(words):
                continue
            for task in (process / "task").iterdir():
                io = dict(line.split(": ") for line in (task / "io").read_text().splitlines())
                name = (task / "comm").read_text().strip()
                key = (words[words.index("--name") + 1], name, task.name)
                usage[key] = Counter(c=int((task / "schedstat").read_text().split()[0]) // 10,
                                     r=int(io["read_bytes"]), w=int(io["write_bytes"]))
        except (OSError, UnicodeDecodeError):
            continue  # It has ended.
    return usage


def idle_seconds() -> float:
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in cores) / 100


def report(at: float, seconds: float, before: Usage, now: Usage) -> None:
    nodes: dict[str, dict[str, Counter[str]]] = defaultdict(lambda: defaultdict(Counter))
    for key, used in sorted(now.items()):
        if key[1] not in ("zeroer", "handshakes"):
            nodes[key[0]][key[1]] += used - before.get(key, Counter())
    for node, threads in nodes.items():
        cells = []
        for name, used in threads.items():
            rates = [f"{kind}{count / seconds / 1e6:.0f}"
                     for kind, count in used.items() if count / seconds > 3e6]
            cells += [f"{name} {' '.join(rates)}"] if rates else []
        if cells:
            print(f"{at:6.1f} {node}: {' | '.join(cells)}", flush=True)


def main(interval: float, command: list[str]) -> int:
    with tempfile.TemporaryDirectory() as folder:
        child = subprocess.Popen(command, env=os.environ | {"TMPDIR": folder})
        began = last = time.monotonic()
        before: Usage = {}
        shown: Counter[Path] = Counter()
        while child.poll() is None:
            idle = idle_seconds()
            time.sleep(interval)
            print(f"       {(idle_seconds() - idle) / interval:.1f} cores idle")
            now, at = usage_under(folder), time.monotonic()
            report(at - began, at - last, before, now)
            before, last = now, at
            for log in Path(folder).glob("*/logs/*st-[0-9].log"):
                lines = log.read_text().splitlines()
                for line in lines[shown[log]:]:
                    print(f"{at - began:6.1f} # {line[:150]}")
                shown[log] = len(lines)
        return child.returncode


sys.exit(main(float(sys.argv[1]), sys.argv[2:]))
