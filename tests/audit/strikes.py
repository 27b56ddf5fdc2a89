"""The faults that somebody else does, and which promises they suspend.

Each line of their file is `UNIX_TIME VERB NAME`, where NAME is a node, a site or `link`:

    down       just before it is killed, paused, cut off or wiped
    power-cut  just before it loses its power
    slow       just before it is slowed, which excuses nothing by itself
    up         once it is started, reconnected or restored
    disaster   the site is lost, so the audit promotes the other now

A node stands for its machine, with any etcd member there.
"""

import math
import time
from dataclasses import dataclass
from pathlib import Path

from .checker import Harm
from .group import Group
from .record import now

STARTING_SECONDS = 5  # After `up`, until it must serve.


@dataclass
class Strike:
    verb: str
    name: str
    begin: float
    end: float = math.inf


class StrikeLog:
    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._unix_time_of_boot = time.time() - now()

    def read(self) -> list[Strike]:
        strikes: list[Strike] = []
        for line in self._path.read_text().split("\n")[:-1] if self._path else []:
            unix_time, verb, name = line.split()
            at = float(unix_time) - self._unix_time_of_boot
            if verb == "up":
                for strike in (strike for strike in strikes if strike.name == name):
                    strike.end = min(strike.end, at)
            else:
                assert verb in ("down", "power-cut", "slow", "disaster"), f"unknown verb: {line}"
                strikes.append(Strike(verb, name, at))
        return strikes

    def has_disaster(self) -> bool:
        return any(strike.verb == "disaster" for strike in self.read())


def harms_of(strikes: list[Strike], group: Group, standby: str,
             volumes_of: dict[str, set[str]]) -> list[Harm]:
    """One machine may cost only its own volumes, and the whole image if it may be alone."""
    is_mirrored = group.settings.get("replication", {}).get("mirrors") == "on"

    def nodes_of(strike: Strike) -> set[str]:
        if strike.name == "link":
            return set()
        assert strike.name in group.settings["sites"] | group.settings["nodes"], strike
        return set(group.nodes(strike.name) or [strike.name])

    harms = []
    for strike in strikes:
        harm = Harm(strike.begin, strike.end + STARTING_SECONDS)
        together = [other for other in strikes
                    if harm.overlaps(other.begin, other.end + STARTING_SECONDS)]
        struck = {node for other in together for node in nodes_of(other)}
        if strike.verb != "slow":
            harm.volumes = {volume for node in nodes_of(strike)
                            for volume in volumes_of.get(node, ())}
        harm.costs_the_image = len(struck & set(group.nodes(standby))) > 1
        harm.upsets_the_standby = not struck.isdisjoint(group.nodes(standby))
        harm.stalls = len(struck) > 1 or any(other.name == "link" for other in together)
        harm.leaves_behind = bool(harm.volumes) and not is_mirrored
        harms.append(harm)
    return harms
