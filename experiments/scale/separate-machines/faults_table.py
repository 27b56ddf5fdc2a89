"""Prints what the clients and the surveys saw of a fault, and of scatter.py's pages.

Usage: faults_table.py FOLDER..., as for table.py.
"""
import json
import sys
from pathlib import Path

folders = [Path(word) for word in sys.argv[1:]]
loads, scatters = ({folder.name: json.loads(path.read_text()) for folder in folders
                    if (path := folder / name).exists()} for name in ("load.json", "scatter.json"))
print({count: sum(load[count] for load in loads.values())
       for count in ("acknowledged", "errors", "unanswered", "unsent", "wrong_reads")})
for host, load in loads.items():
    if load["outages"] or load["lag"]:
        print(host, "outages", load["outages"], "lag", load["lag"])
slowest = sorted(((round(second["max_seconds"] * 1000), host, at) for host, load in loads.items()
                  if not load["outages"] for at, second in enumerate(load["by_second"])
                  if second["count"]), reverse=True)
print("slowest writes (ms, host, second):", slowest[:6])
print("slowest in each second:", *(max(ms for ms, _, then in slowest if then == at)
                                   for at in sorted({at for _, _, at in slowest})))
busiest = max(loads, key=lambda host: loads[host]["writes_per_second"])
for kind in ("latency", "service"):
    print(busiest, kind, loads[busiest][kind])
if scatters:
    pages = [sum(one["written"].values()) for one in scatters.values()]
    print(sum(pages), "scattered pages; the last host took",
          f"{max(one['seconds'] for one in scatters.values()):.1f} s")
    for index, name in enumerate(("p50", "p99", "p999", "max")):
        times = sorted(one["latency"][index] * 1000 for one in scatters.values())
        print(f"page {name}, ms: half; 90%; last",
              *(f"{times[int((len(times) - 1) * share)]:.1f}" for share in (0.5, 0.9, 1)))
