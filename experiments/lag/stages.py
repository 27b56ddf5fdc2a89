#!/usr/bin/python3
"""Runs a benchmark on a build with stages.patch, and gives the age of the newest cut that has passed each stage on all shards.

    experiments/lag/stages.py BIN/tidemark-lab bench host --servers replicated --duration 30s
"""
import os
import subprocess
import sys
import tempfile
from collections import defaultdict

STAGES = "placed drafted sent arrived unpacked relayed synced decided stored".split()


def spread(values: list[float]) -> str:
    values = sorted(values)
    return "/".join(f"{values[int((len(values) - 1) * part)] / 1e6:.1f}" for part in (0.5, 0.9, 0.99))


with tempfile.NamedTemporaryFile("r", dir="/dev/shm") as log:
    print(subprocess.run(sys.argv[1:], env=os.environ | {"TIDEMARK_STAGES": log.name}, text=True,
                         stdout=subprocess.PIPE).stdout)
    times: dict[str, dict[int, list[int]]] = defaultdict(lambda: defaultdict(list))
    standbys = set()
    for stage, cut, at, process in map(str.split, log):
        if stage == "synced":
            standbys.add(process)
        if stage == "moment" and process in standbys:  # It has been promoted.
            break
        times[stage][int(cut)].append(int(at))
moments = {cut: max(each) for cut, each in times["moment"].items()}
numbers = sorted(moments)
busy = [cut for cut, after in zip(numbers, numbers[1:]) if moments[after] - moments[cut] < 2e8]
busy = [cut for cut in busy if moments[busy[0]] + 2e9 < moments[cut] < moments[busy[-1]] - 2e9]
print("dating errs by", spread([moments[cut] - max(times["dated"][cut]) for cut in busy if times["dated"][cut]]))
for stage in STAGES:
    most = max(len(times[stage][cut]) for cut in busy)
    passed = [(cut, max(times[stage][cut])) for cut in busy if len(times[stage][cut]) == most]
    ages = [at - moments[cut] for (cut, since), (_, until) in zip(passed, passed[1:])
            for at in range(since, until, 10**6)]
    print(f"{stage:9} after {spread([at - moments[cut] for cut, at in passed]):18} age {spread(ages):20}",
          f"{len(passed)} of {len(busy)}")
if os.environ.get("WORST"):
    for cut in sorted(busy, key=lambda cut: moments[cut] - max(times["synced"][cut], default=0))[:12]:
        print(f"{(moments[cut] - moments[busy[0]]) / 1e9:6.2f}",
              *(f"{(max(times[stage][cut], default=moments[cut]) - moments[cut]) / 1e6:5.1f}" for stage in STAGES))
if os.environ.get("TIMELINE"):
    for at in range(0, len(numbers), 10):
        cut = numbers[at]
        print(f"{(moments[cut] - moments[numbers[0]]) / 1e9:6.2f}",
              *(f"{(max(times[stage][cut], default=moments[cut]) - moments[cut]) / 1e6:5.1f}" for stage in STAGES))
