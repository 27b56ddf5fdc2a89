#!/usr/bin/python3
"""Runs a command on a build with stages.patch, and times each cut's stages at its last shard.

    experiments/lag/stages.py BIN/tidemark-lab bench host --servers replicated --duration 30s

Each row has p50/p90/p99 in ms: of the time since the cut's moment, and of the age of the newest
cut that has come so far. WORST=N adds the N slowest cuts.
"""
import os
import subprocess
import sys
import tempfile
from collections import defaultdict

STAGES = "placed drafted sent arrived unpacked relayed synced decided stored".split()
Times = dict[str, dict[int, list[int]]]


def spread(values: list[int]) -> str:
    values = sorted(values)
    return "/".join(f"{values[int((len(values) - 1) * part)] / 1e6:.1f}"
                    for part in (0.5, 0.9, 0.99))


def trace(command: list[str]) -> Times:
    times: Times = defaultdict(lambda: defaultdict(list))
    standbys = set()
    with tempfile.NamedTemporaryFile("r", dir="/dev/shm") as log:
        subprocess.run(command, env=os.environ | {"TIDEMARK_STAGES": log.name})
        for stage, cut, at, process in map(str.split, log):
            if stage == "synced":
                standbys.add(process)
            if stage == "moment" and process in standbys:  # It has been promoted.
                break
            times[stage][int(cut)].append(int(at))
    return times


def main() -> None:
    times = trace(sys.argv[1:])
    moments = {cut: max(each) for cut, each in sorted(times["moment"].items())}
    cuts = list(moments)
    cuts = [cut for cut, later in zip(cuts, cuts[1:]) if moments[later] - moments[cut] < 2e8]
    began, ended = moments[cuts[0]], moments[cuts[-1]]
    cuts = [cut for cut in cuts if began + 2e9 < moments[cut] < ended - 2e9]

    def took(stage: str, cut: int) -> int:
        return max(times[stage][cut], default=moments[cut]) - moments[cut]

    print(f"{len(cuts) / ((ended - began) / 1e9 - 4):.0f} cuts/s, dated early by",
          spread([-took("dated", cut) for cut in cuts]))
    for stage in STAGES:
        counts = sorted(len(times[stage][cut]) for cut in cuts if times[stage][cut])
        passed = [cut for cut in cuts if len(times[stage][cut]) >= counts[len(counts) // 2]]
        ages = [age for cut, later in zip(passed, passed[1:]) for age in
                range(took(stage, cut), took(stage, later) + moments[later] - moments[cut], 10**6)]
        print(stage, spread([took(stage, cut) for cut in passed]), "age", spread(ages))
    slowest = sorted(cuts, key=lambda cut: -took("stored", cut))
    for cut in slowest[:int(os.environ.get("WORST", 0))]:
        print(f"at {(moments[cut] - began) / 1e9:.2f}:",
              *(f"{took(stage, cut) / 1e6:.0f}" for stage in STAGES))


main()
