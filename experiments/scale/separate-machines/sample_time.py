"""Prints, as JSON, what this machine does with its time, and its round trips to a neighbour.

Usage: sample_time.py SECONDS HOST NEIGHBOUR DATA-FOLDER, on every machine at once.
"""
import json
import os
import socket
import sys
import threading
import time
from collections import Counter
from pathlib import Path

PORT = 7500
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def counters(folder: str) -> Counter[str]:
    """In milliseconds, but for bytes."""
    tick = 1000 // os.sysconf("SC_CLK_TCK")
    ticks = Path("/proc/stat").read_text().split()[1:]
    seen = Counter({state: int(count) * tick for state, count in zip(STATES, ticks)})
    for process in Path("/proc").glob("[0-9]*"):
        try:
            name = (process / "comm").read_text().strip()
            if name not in ("tidemark", "tidemark-lab", "etcd"):
                continue
            user, system = (process / "stat").read_text().rsplit(")")[1].split()[11:13]
            seen[f"{name} user"] += int(user) * tick
            seen[f"{name} system"] += int(system) * tick
            for thread in (process / "task").iterdir():
                if (thread / "comm").read_text().strip() == name:  # Two take turns as the loop.
                    ran, queued = (thread / "schedstat").read_text().split()[:2]
                    seen[f"{name} loop ran"] += int(ran) // 10**6
                    seen[f"{name} loop queued"] += int(queued) // 10**6
        except (FileNotFoundError, ProcessLookupError):
            continue
    device = os.stat(folder).st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    seen["disk busy"], seen["disk bytes"] = int(disk[9]), int(disk[6]) * 512
    return seen


def echo(listener: socket.socket) -> None:
    while True:
        data, sender = listener.recvfrom(64)
        listener.sendto(data, sender)


def round_trips(neighbour: str, seconds: float) -> list[float]:
    trips = []
    asker = socket.socket(type=socket.SOCK_DGRAM)
    asker.connect((neighbour, PORT))
    asker.settimeout(1)
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        try:
            asker.send(question := str(began).encode())
            while asker.recv(64) != question:
                pass
            trips.append((time.monotonic() - began) * 1000)
        except (TimeoutError, ConnectionRefusedError):
            pass
        time.sleep(0.03)
    return sorted(trips)


def main(seconds: float, host: str, neighbour: str, folder: str) -> None:
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind((host, PORT))
    threading.Thread(target=echo, args=[listener], daemon=True).start()
    before = counters(folder)
    trips = round_trips(neighbour, seconds) or [0]
    model = next(line for line in open("/proc/cpuinfo") if line.startswith("model name"))
    print(json.dumps({
        "per second": {name: count / seconds
                       for name, count in (counters(folder) - before).items()},
        "round trip": [trips[len(trips) // 2], trips[len(trips) * 99 // 100]],
        "processor": model.split(":")[1].strip()}))


main(float(sys.argv[1]), *sys.argv[2:])
