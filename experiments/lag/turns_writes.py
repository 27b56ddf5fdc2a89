"""Prints each variant's writes, from peak.py's results: the typical second's p50 and p99, in ms.

Usage: writes.py FOLDER..., one for each machine.
"""
import json
import sys
from pathlib import Path
from statistics import median

WARM_UP = 5
folders = [Path(word) for word in sys.argv[1:]]
run = next(json.loads((one / "run.json").read_text()) for one in folders
           if (one / "run.json").exists())
variants = run["trial"].split(",")
loads = sorted((json.loads((one / "load.json").read_text()) for one in folders
                if (one / "load.json").exists()), key=lambda load: -load["writes_per_second"])
for variant in dict.fromkeys(variants):
    seconds = [WARM_UP + second for second in range(run["seconds"])
               if variants[int(run["unix"] + second + 0.5) // 10 % len(variants)] == variant]

    def each(load: dict[str, list[dict[str, float]]], share: str) -> list[float]:
        return sorted(load["by_second"][second][f"{share}_seconds"] * 1000 for second in seconds)

    for title, chosen in (("busiest", loads[:1]), ("next four", loads[1:5]), ("all", loads)):
        worst = median(each(load, "p99")[len(seconds) * 9 // 10] for load in chosen)
        print(f"{variant:4} {title:10}",
              *(f"{share} {median(median(each(load, share)) for load in chosen):.1f}"
                for share in ("p50", "p99")),
              f"p99 of nine seconds in ten {worst:.1f}")
