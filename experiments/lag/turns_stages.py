"""Prints each variant's stages of a cut, from peak.py's results of a build with turns.patch.

Usage: stages.py FOLDER..., one for each machine. Cells are p50/p90/p99 in ms.
"""
import bisect
import json
import lzma
import sys
from collections import Counter, defaultdict
from pathlib import Path

SOURCE = ["marked", "placed", "drafted", "packing", "sent"]
STEPS = [*SOURCE, "arrived", "unpacking", "unpacked", "relayed", "both synced"]
folders = [Path(word) for word in sys.argv[1:]]
run = next(json.loads((one / "run.json").read_text()) for one in folders
           if (one / "run.json").exists())
variants = run["trial"].split(",")
times: dict[str, dict[str, dict[int, float]]] = defaultdict(lambda: defaultdict(dict))
extras: dict[str, dict[str, dict[int, int]]] = defaultdict(lambda: defaultdict(dict))
first_copy: dict[str, str] = {}
held: list[float] = []
sent_bytes: Counter[int] = Counter()


def spread(values: list[float]) -> str:
    ordered = sorted(values) or [0]
    return "/".join(f"{ordered[int((len(ordered) - 1) * part)]:.0f}" for part in (0.5, 0.9, 0.99))


def variant_at(ms: float) -> str:
    unix = run["unix"] + ms / 1000
    is_inside = 0 < ms < run["seconds"] * 1000 - 500
    return str(variants[int(unix // 10) % len(variants)]) if is_inside else ""


def read(folder: Path) -> None:
    clock = json.loads((folder / "clock.json").read_text())
    (_, early, before), (_, late, after) = clock["offsets"]
    node, copies = clock["node"], {}
    for stage, of, cut, raw, extra in map(str.split, lzma.open(folder / "stages.xz", "rt")):
        at = int(raw) / 1e6
        at = (at + before + (after - before) * (at - early) / (late - early) - run["began"]) * 1000
        if stage in ("arrived", "relayed"):
            copies[of] = extra
        if stage == "held":
            held.append(at)
        elif stage == "bytes":
            sent_bytes[int(at // 50)] += int(extra)
        elif stage in ("moment", "decided", "stored"):
            times[stage][node[:4]].setdefault(int(cut), at)
        elif stage == "offered":
            times[stage][of].setdefault(int(cut), at)
        elif node.startswith("east") and stage in SOURCE:
            times[stage][node[5:]][int(cut)] = at
            extras[stage][node[5:]][int(cut)] = int(extra)
        elif node.startswith("west") and of in copies:
            if stage == "arrived":
                first_copy[copies[of]] = node
            mine = times["both synced" if stage == "synced" else stage][copies[of]]
            mine[int(cut)] = max(at, mine.get(int(cut), at))


for folder in folders:
    if (folder / "stages.xz").exists():
        read(folder)
moments = dict(sorted(times["moment"]["east"].items()))
shards = sorted(times["placed"], key=int)
whole = [cut for cut in moments if all(cut in times["both synced"][shard] for shard in shards)]


def ages(reached: dict[int, float], variant: str) -> list[float]:
    """Of the newest cut that has come so far, each 3 ms."""
    events = sorted((at, moments[cut]) for cut, at in reached.items() if cut in moments)
    found, newest = [], -1e9
    for (at, moment), (until, _) in zip(events, events[1:]):
        newest = max(newest, moment)
        found += [tick - newest for tick in range(int(at) // 3 * 3, int(until) // 3 * 3, 3)
                  if variant_at(tick) == variant]
    return found


def at_rank(stage: str, share: float) -> dict[int, float]:
    each = {cut: sorted(times[stage][shard][cut] for shard in shards if cut in times[stage][shard])
            for cut in whole}
    return {cut: all[int((len(all) - 1) * share)] for cut, all in each.items() if all}


ranked = {(stage, share): at_rank(stage, share) for stage in STEPS for share in (0.5, 0.9, 1)}
surveys = [json.loads(line) for one in folders if (one / "cuts.json").exists()
           for line in (one / "cuts.json").open()]

for variant in dict.fromkeys(variants):
    cuts = [cut for cut in whole if variant_at(moments[cut]) == variant]
    numbered = [cut for cut in moments if variant_at(moments[cut]) == variant]
    length = sum(variant_at(tick) == variant for tick in range(0, run["seconds"] * 1000, 100)) / 10
    mine = [one for one in surveys
            if one["lag"] and variant_at((one["at"] - run["boot"]) * 1000) == variant]
    print(f"\n== {variant}: {len(numbered) / length:.0f} cuts/s, {len(cuts) / length:.0f} whole;",
          "age: decided", spread(ages(times["decided"]["west"], variant)),
          "stored", spread(ages(times["stored"]["west"], variant)),
          "reported", spread([one["lag"] * 1000 for one in mine]),
          "survey", spread([one["took"] * 1000 for one in mine]),
          f"held/s {sum(variant_at(at) == variant for at in held) / length:.0f}")
    last = {cut: max(shards, key=lambda shard: times["both synced"][shard][cut]) for cut in cuts}
    print("since the moment: half | 90% | last || this step: any shard | the last, and its mean")
    for earlier, stage in zip([""] + STEPS, STEPS):
        def step(shard: str, cut: int) -> list[float]:
            began = times[earlier][shard].get(cut) if earlier else moments[cut]
            ended = times[stage][shard].get(cut)
            return [] if began is None or ended is None else [ended - began]
        of_last = [took for cut in cuts for took in step(last[cut], cut)]
        print(f"{stage:12}", *(spread([ranked[stage, share][cut] - moments[cut] for cut in cuts
                                       if cut in ranked[stage, share]]).ljust(12)
                               for share in (0.5, 0.9, 1)), "||",
              spread([took for cut in cuts for shard in shards
                      for took in step(shard, cut)]).ljust(10),
              spread(of_last).ljust(10), f"{sum(of_last) / max(len(of_last), 1):.1f}")
    decided = sorted(times["decided"]["west"].items())
    following = [bisect.bisect_left(decided, (cut, 0)) for cut in cuts]
    print("until decided", spread([decided[index][1] - ranked["both synced", 1][cut]
                                   for cut, index in zip(cuts, following) if index < len(decided)]),
          "etcd", spread([times["stored"]["west"].get(cut, at) - at for cut, at in decided
                          if variant_at(at) == variant]),
          "checks", spread([extras["marked"][shard].get(cut, 0)
                            for cut in cuts for shard in shards]),
          "KB at the cut", spread([extras["drafted"][shard].get(cut, 0) / 1000
                                   for cut in cuts for shard in shards]),
          "last:", *(f"{shard}@{first_copy[shard][5:]}:{count}"
                     for shard, count in Counter(last.values()).most_common(6)))
print("MB/s sent, by 50 ms:", spread([count / 5e4 for count in sent_bytes.values()]))
