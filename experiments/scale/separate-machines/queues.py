"""Prints how deep the client's queue was on the busiest volume of one part of a load's record.

Usage: queues.py STREAM..., the `.writes` files of that part.
"""
import heapq
import struct
import sys
from collections import defaultdict
from pathlib import Path

DEPTH = 64  # The most that the load has in flight on a volume.
SLICE_NS = 50 * 10**6
NEVER = 2**63 - 1

volumes = defaultdict(list)
for path in sys.argv[1:]:
    for sent, answered, volume in struct.iter_unpack("<qq6xH8x", Path(path).read_bytes()):
        volumes[volume].append((sent, answered))
writes = [one for one in max(volumes.values(), key=len) if one[1] != NEVER]
print(f"the busiest volume has {len(writes) / sum(map(len, volumes.values())):.0%} of the writes")
in_flight: list[int] = []
slices = defaultdict(list)
for sent, answered in writes:
    while in_flight and in_flight[0] <= sent:
        heapq.heappop(in_flight)
    heapq.heappush(in_flight, answered)
    slices[sent // SLICE_NS].append((len(in_flight), (answered - sent) / 1e6))
for title, is_full in (("full", True), ("not full", False)):
    some = [one for one in slices.values()
            if (sum(depth >= DEPTH - 1 for depth, _ in one) > len(one) / 2) == is_full]
    if times := sorted(time for one in some for _, time in one):
        print(f"{title}: {len(some) * SLICE_NS / 1e9:.1f} s, {len(times) / len(writes):.0%} of its",
              f"writes, {len(times) / len(some) / SLICE_NS * 1e9:.0f} a second; ms in flight:",
              f"mean {sum(times) / len(times):.1f}, p99 {times[len(times) * 99 // 100]:.1f}")
