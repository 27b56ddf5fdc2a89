"""Prints where the time of one run went.

Usage: table.py FOLDER..., one for each machine, with its load.json, time.json or cuts.json.
"""
import bisect
import json
import sys
from collections import Counter
from pathlib import Path
from typing import Any


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * share))]


def spread(title: str, values: list[float]) -> None:
    print(title, *(f"{quantile(values, share):.2f}" for share in (0.5, 0.9, 1)), sep=" | ")


def read(folders: list[Path], name: str) -> dict[Path, Any]:
    paths = (folder / name for folder in folders)
    return {path.parent: json.loads(path.read_text()) for path in paths
            if path.exists() and path.stat().st_size}


def print_writes(loads: dict[Path, Any], times: dict[Path, Any]) -> None:
    print(len(loads), "hosts,", round(sum(load["writes_per_second"] for load in loads.values())),
          "writes/s; errors:", {load["first_error"] for load in loads.values()})
    print("Over hosts | half | 90% | last")
    for share in ("p50", "p99", "p999", "max"):
        spread(f"write {share}, ms", [load["latency"][f"{share}_seconds"] * 1000
                                      for load in loads.values()])
    for host in sorted(loads, key=lambda host: -loads[host]["latency"]["p99_seconds"])[:6]:
        used = times[host]["per second"]
        print(host, f"p99 {loads[host]['latency']['p99_seconds'] * 1000:.1f}",
              f"{loads[host]['writes_per_second']:.0f}/s", times[host]["processor"],
              "round trip {:.1f} {:.1f}".format(*times[host]["round trip"]),
              {name: round(used.get(name, 0))
               for name in ("idle", "steal", "disk busy", "tidemark loop queued")})


def print_times(title: str, times: list[Any]) -> None:
    print(title, len(times), "ms a second | half | 90% | last")
    for name in sorted({name for time in times for name in time["per second"]}):
        spread(name, [time["per second"].get(name, 0) for time in times])
    print("nodes' cores in all", sum(time["per second"].get(f"tidemark {kind}", 0)
                                     for time in times for kind in ("user", "system")) / 1000)
    for index, name in enumerate(("p50", "p99")):
        spread(f"round trip {name}, ms", [time["round trip"][index] for time in times])


def print_cuts(samples: list[Any]) -> None:
    """A cut's moment is known from the lag while it was the committed one."""
    moments = {one["committed"]: one["at"] - one["lag"] for one in samples if one["lag"]}
    numbers = sorted(moments)

    def age(sample: Any, cut: float) -> float:
        index = min(max(bisect.bisect(numbers, cut), 1), len(numbers) - 1)
        low, high = numbers[index - 1:index + 1]
        moment = moments[low] + (moments[high] - moments[low]) * (cut - low) / (high - low)
        return float(sample["at"] - moment) * 1000

    print(len(samples), "surveys;", sum(not one["lag"] for one in samples), "without a lag")
    samples = [one for one in samples[:-20] if one["lag"]]
    steps = {f"{share:.0%} of shards": [
        age(one, quantile([min(cuts) for cuts in one["held"].values()], 1 - share))
        for one in samples] for share in (0.5, 0.9, 1)}
    steps["committed"] = [one["lag"] * 1000 for one in samples]
    print("Age of the newest cut, ms | p50 | p99 | most")
    for title, ages in steps.items():
        print(title, *(f"{quantile(ages, share):.0f}" for share in (0.5, 0.99, 1)), sep=" | ")
    print("numbers a second", (numbers[-1] - numbers[0]) / (samples[-1]["at"] - samples[0]["at"]))
    last = Counter(name for one in samples for name, cuts in one["held"].items()
                   if min(cuts) < quantile([min(all) for all in one["held"].values()], 0.1))
    print("behind 90% of the others:", last.most_common(6))


def main(folders: list[Path]) -> None:
    loads, times = read(folders, "load.json"), read(folders, "time.json")
    print_writes(loads, times)
    print_times("Sources", [time for host, time in times.items() if host in loads])
    if standbys := [time for host, time in times.items() if host not in loads]:
        print_times("Standbys", standbys)
    for path in (folder / "cuts.json" for folder in folders):
        if path.exists():
            print_cuts([json.loads(line) for line in path.read_text().splitlines()])


main([Path(word) for word in sys.argv[1:]])
