"""Prints the age of a cut at each of its steps, from what probes.py saw.

Usage: steps_table.py FOLDER..., one for each machine, with its steps.json, and with a file `clock`
that has a line of `clock.py ask` from before the load and one from after it.
"""
import bisect
import json
import sys
from collections import defaultdict
from pathlib import Path

Calls = list[list[float]]  # A time on the common clock, and the call's numbers.
WARM_UP = 5  # Seconds from the first line of `clock` until the peak.


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * share))]


def in_ms(values: list[float], *shares: float) -> str:
    return "; ".join(f"{quantile(values, share) * 1000:.1f}" for share in shares)


class Run:
    def __init__(self, folders: list[Path]):
        self.steps: dict[str, list[tuple[str, Calls]]] = defaultdict(list)
        self.began, self.ended = 0.0, float("inf")
        times: dict[float, float] = {}  # A cut's time on its leader's clock, and on the common one.
        for folder in folders:
            if not (folder / "steps.json").exists():
                continue
            clock = (folder / "clock").read_text().splitlines()
            (first, early, _), (last, late, _) = (map(float, line.split()) for line in clock)
            self.began = max(self.began, first + early + WARM_UP)
            self.ended = min(self.ended, last + late - 2)

            def common(at: float) -> float:
                return at + early + (late - early) * (at - first) / (last - first)

            for name, objects in json.loads((folder / "steps.json").read_text()).items():
                for calls in (calls for calls in objects.values() if calls):
                    self.steps[name].append(
                        (folder.name, [[common(at), *numbers] for at, *numbers in calls]))
                    if name == "numbered":
                        times |= {time: common(time / 1e9) for _, time in calls}
        self.moments = {number: times[time] for _, calls in self.steps["fixed"]
                        for _, number, time in calls if time in times}
        newest = max(calls[-1][1] for _, calls in self.steps["committed"])
        self.cuts = sorted(number for number, moment in self.moments.items()
                           if self.began < moment < self.ended and number <= newest)

    def ages(self, calls: Calls, is_next_cut: bool) -> list[float]:
        """Of each cut, when this object first had that or a later one."""
        numbers = [call[1] - is_next_cut for call in calls]
        found = (bisect.bisect_left(numbers, cut) for cut in self.cuts)
        return [(calls[at][0] if at < len(calls) else float("inf")) - self.moments[cut]
                for cut, at in zip(self.cuts, found)]

    def sends(self) -> list[tuple[str, Calls]]:
        """A send names only its batch, and the draft of that batch has the cut."""
        sends = []
        for (host, drafts), (_, sent) in zip(self.steps["drafted"], self.steps["sent"]):
            at = {batch: time for time, batch in sent}
            sends.append((host, [[at[batch], cut] for _, cut, batch in drafts if batch in at]))
        return sends


def print_step(title: str, shards: list[tuple[str, list[float]]]) -> None:
    if not shards:
        return
    by_cut = list(zip(*(ages for _, ages in shards)))
    cells = [in_ms([quantile(list(ages), share) for ages in by_cut], 0.5, 0.99)
             for share in (0.5, 0.9, 1)]
    last = [shards[ages.index(max(ages))][0] for ages in by_cut]
    often = sorted(set(last), key=last.count, reverse=True)[:3]
    print(f"{title} ({len(shards)})", *cells,
          ", ".join(f"{host} {last.count(host) / len(last):.0%}" for host in often), sep=" | ")


def print_cuts(run: Run) -> None:
    print(len(run.cuts), f"cuts in {run.ended - run.began:.1f} s")
    print("Age of a cut, ms: p50; p99 | half | 90% | all | last most often")
    run.steps["sent"] = run.sends()
    for name in ("fixed", "drafted", "sent", "arrived", "journaled", "durable"):
        shards = sorted(((host, run.ages(calls, name != "fixed"))
                         for host, calls in run.steps[name] if calls[-1][1] >= run.cuts[-1] > 1
                         and calls[0][1] <= run.cuts[0]), key=lambda one: quantile(one[1], 0.5))
        if name in ("fixed", "drafted", "sent"):
            print_step(name, shards)
        else:
            print_step(name + ", quicker copies", shards[:len(shards) // 2])
            print_step(name + ", all copies", shards)
    for name in ("proposed", "committed"):
        each = [run.ages(calls, False) for _, calls in run.steps[name]]
        ages = [min(one) for one in zip(*each)]
        print(name, "p50; p99; most", in_ms(ages, 0.5, 0.99, 1))
    commits = [run.moments[cut] + age for cut, age in zip(run.cuts, ages)]
    print(f"{len(set(commits)) / (run.ended - run.began):.1f} commits a second")
    ticks = [commits[0] + tick / 1000 for tick in range(1, int((run.ended - commits[0]) * 1000))]
    lags = [at - run.moments[run.cuts[bisect.bisect(commits, at) - 1]] for at in ticks]
    print("age of the committed cut, at every ms: p50; p99; most", in_ms(lags, 0.5, 0.99, 1))
    print("its most in each second:",
          *(round(max(lags[at:at + 1000]) * 1000) for at in range(0, len(lags), 1000)))


def print_waits(run: Run, name: str, title: str) -> None:
    """Of each source's busiest object."""
    sources = {host for host, _ in run.steps["fixed"]}
    waits = {host: [wait for at, wait in calls if run.began < at < run.ended]
             for host, calls in sorted(run.steps[name], key=lambda one: len(one[1]))}
    for kind, hosts in (("sources", sources), ("standbys", waits.keys() - sources)):
        if some := [waits[host] for host in hosts if waits.get(host)]:
            print(title, kind, "half; 90% of hosts: p50",
                  in_ms([quantile(one, 0.5) for one in some], 0.5, 0.9), "p99",
                  in_ms([quantile(one, 0.99) for one in some], 0.5, 0.9))


def main(folders: list[Path]) -> None:
    run = Run(folders)
    print_cuts(run)
    print_waits(run, "ack", "frame to ack,")
    print_waits(run, "land", "sync,")
    loads = {folder.name: json.loads((folder / "load.json").read_text())["writes_per_second"]
             for folder in folders if (folder / "load.json").exists()}
    busiest = max(loads, key=lambda host: loads[host])
    for name in ("ack", "land"):
        for host, calls in run.steps[name]:
            waits = [wait for at, wait in calls if run.began < at < run.ended]
            if host == busiest and waits:
                print(host, name, f"{len(waits) / (run.ended - run.began):.0f}/s",
                      "p50; p90; p99; most", in_ms(waits, 0.5, 0.9, 0.99, 1))


main([Path(word) for word in sys.argv[1:]])
