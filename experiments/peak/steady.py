"""One line for a run of `bench steady`, and where its nodes' time went, by thread.

    steady.py LAB-PROGRAM TIDEMARK-PROGRAM [OPTIONS OF `bench steady`...]

The two programs may be of different builds, so that an old node takes today's load.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path


def thread_counters(program: Path) -> Counter[tuple[str, str]]:
    """Nanoseconds on a core and times scheduled, for each site and name of thread."""
    counters: Counter[tuple[str, str]] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            if words[:2] != [str(program), "node"]:
                continue
            for task in (process / "task").iterdir():
                name = f"{words[-2][0]}:{(task / 'comm').read_text().strip()}"
                ran, _, slices = map(int, (task / "schedstat").read_text().split())
                counters.update({(name, "ran"): ran, (name, "slices"): slices})
        except OSError:
            continue
    return counters


def summary(report: dict) -> str:
    def milliseconds(figures: dict) -> str:
        return "/".join(f"{figures[key] * 1e3:.4g}" for key in ("p50_seconds", "p99_seconds"))
    line = f"{report['writes']['writes_per_second']:.0f}/s"
    line += f" write {milliseconds(report['writes']['latency'])}"
    if "lag" in report:
        line += f" lag {milliseconds(report['lag'])} unmirrored {report['shards_not_mirrored']}"
    cores = "+".join(f"{part['cores']:.1f}" for part in report["usage"].values())
    return f"{line} cores {cores} {report['image']['verdict']}"


def main(lab: str, tidemark: str, *options: str) -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        program = Path(shutil.copy(tidemark, folder))
        line = [shutil.copy(lab, folder), "bench", "steady", "--json", *options]
        with open(Path(folder) / "report", "w+") as report:
            bench = subprocess.Popen(line, stdout=report)
            samples = []
            while bench.poll() is None:
                samples.append((time.monotonic(), thread_counters(program)))
                time.sleep(3)
            if bench.returncode != 0:
                sys.exit(bench.returncode)
            report.seek(0)
            print(" ".join(options), "=>", summary(json.load(report)))
    steps = [(later[0] - earlier[0], later[1] - earlier[1])
             for earlier, later in zip(samples, samples[1:])]
    seconds, busiest = max(steps, key=lambda step: step[1]["e:tidemark", "slices"])
    print("  ", *(f"{name} {ran / seconds / 1e9:.1f}/{busiest[name, 'slices'] / seconds / 1e3:.0f}k"
                  for (name, kind), ran in busiest.most_common(8)
                  if kind == "ran" and ran > seconds * 1e8))


if __name__ == "__main__":
    main(*sys.argv[1:])
