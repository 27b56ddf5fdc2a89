#!/usr/bin/env python3
"""Usage: variants.py 'ARGUMENTS OF BENCH' VARIANT...

Prints a line for each variant, which is PROGRAM[,SWITCH=VALUE...][,SERVER]. The programs and
tidemark-lab are in $BINS. A switch becomes the variable TM_SWITCH. Times are in ms, and processor
time is in microseconds for a write: the source's, and the others'."""

import json
import os
import subprocess
import sys
from typing import Any

BINS = os.getenv("BINS", "/dev/shm/serve-bin")


def in_words(server: dict[str, Any]) -> str:
    if "rates" in server:
        return " | ".join(" ".join(f"{rate / 1e3:.1f}" for rate in row.values())
                          for row in server["rates"].values())
    each = server["each_write"]
    source, every = each["source_cpu_seconds"] * 1e6, each["all_cpu_seconds"] * 1e6
    times = "/".join(f"{time * 1e3:.2f}" for name, time in server["latency"].items()
                     if name.endswith("seconds"))
    line = f"{server['writes_per_second'] / 1e3:.1f}k {times} us={source:.0f}+{every - source:.0f}"
    if server.get("lag"):
        line += f" lag={server['lag']['p99_seconds'] * 1e3:.0f} m={server['shards_mirrored']}"
    if os.getenv("THREADS"):
        line += "".join(f" {name}:{thread['cpu_seconds'] * 1e6:.1f}"
                        for name, thread in each["threads"].items() if thread["cpu_seconds"] > 5e-7)
    return line


def measure(variant: str) -> str:
    program, *words = variant.split(",")
    switches, server = {}, "replicated"
    for word in words:
        if word in ("unreplicated", "nbdkit", "qemu"):
            server = word
        else:
            name, _, value = word.partition("=")
            switches["TM_" + name] = value or "1"
    ran = subprocess.run([f"{BINS}/tidemark-lab", "bench", *sys.argv[1].split(), "--json",
                          "--servers", server, "--node-program", f"{BINS}/{program}"],
                         env=os.environ | switches, capture_output=True, text=True)
    if ran.returncode != 0:
        return "FAILED " + ran.stderr[:200]
    return in_words(json.loads(ran.stdout)["servers"][server])


for one in sys.argv[2:]:
    print(one, measure(one), flush=True)
