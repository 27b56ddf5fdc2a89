#!/usr/bin/python3
"""What a local copy costs its owner, east-0, and the host that keeps it, east-1.

    PYTHONPATH=tests TIDEMARK_BIN=build/bin experiments/local-copies/cost.py RATE COPIES...

east-0 takes RATE writes a second and east-1 takes 300 of its own, each open-loop and with FUA.
"""

import json
import os
import sys
from contextlib import closing
from pathlib import Path

from harness import Lab, wait_until

SECONDS = 6
NODES = ["east-0", "east-1"]


def processor_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure(lab: Lab, rate: int, copies: int) -> str:
    lab.up(hosts=3, databases=3, standby_nodes=1, set=f"replication.source_copies={copies}")
    lab.wait_for_status("east", mirrored_shards=3)

    def are_current() -> bool:
        return all(copy["current"] for copy in lab.status("east")["local_copies"].values())
    wait_until(are_current, "the local copies")
    for index, node in enumerate(NODES):
        (lab.scratch / node).write_text("".join(
            f"{volume} {uri}\n" for volume, uri in lab.exports("east").items()
            if volume.startswith(f"db00{index}")))
    pids = [lab.members()[node]["pid"] for node in NODES]
    before = [processor_seconds(pid) for pid in pids]

    def command(verb: str, node: str) -> list[str]:
        return [f"{os.environ['TIDEMARK_BIN']}/tidemark-lab", verb,
                f"--exports={lab.scratch / node}", f"--record={lab.scratch / node}.record"]
    loads = [lab.spawn(f"load-{node}", *command("load", node), f"--rate={writes}", "--mix=peak",
                       f"--duration={SECONDS}s", "--durability=fua", "--chains=0", "--json")
             for node, writes in zip(NODES, [rate, 300])]
    assert all(load.wait() == 0 for load in loads), lab.log_ends()
    used = [processor_seconds(pid) - then for pid, then in zip(pids, before)]
    line = f"copies {copies}, current {are_current()}"
    for node, seconds in zip(NODES, used):
        assert lab.spawn("check", *command("check", node), "--expect-all").wait() == 0
        [times] = json.loads(lab.log(f"load-{node}").splitlines()[-1])["by_host"].values()
        line += (f" | {node}: {seconds / rate / SECONDS * 1e6:.0f} us a write of east-0, "
                 f"p50 {times['p50_seconds'] * 1e3:.2f} ms, "
                 f"p99 {times['p99_seconds'] * 1e3:.2f} ms")
    return line


for count in sys.argv[2:]:
    with closing(Lab()) as fresh:
        print(measure(fresh, int(sys.argv[1]), int(count)), flush=True)
