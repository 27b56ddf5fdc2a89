"""Prints a line of JSON for each survey of the standby: its lag, and the cut of each shard.

Usage: tidemark status --site west --json --details --local --watch --interval 50ms | sample_cuts.py
"""
import json
import sys

for line in sys.stdin:
    if not line.endswith("\n"):
        break
    status = json.loads(line)
    held: dict[str, list[int]] = {}
    for node in status["nodes"].values():
        for shard in node["shards"]:
            held.setdefault(shard["name"], []).append(int(shard["next_cut"]) - 1)
    print(json.dumps({"at": status["answered_at_boot_ns"] / 1e9, "lag": status["lag_seconds"],
                      "took": (status["answered_at_boot_ns"] - status["asked_at_boot_ns"]) / 1e9,
                      "committed": status["committed_cut"], "held": held}), flush=True)
