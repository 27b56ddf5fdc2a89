"""What clients sent and got back, and what the status said. Times are CLOCK_BOOTTIME seconds.

A lane is a stretch of one volume with a single writer, which repeats each write until it is
answered. So a lane goes through one known series of states, however the writes overlap.
"""

import json
import math
import random
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

LANE_BYTES = (1 << 19) + 333  # Odd, so that neighbouring lanes share a sector.


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Lane(NamedTuple):
    volume: str
    start: int


Image = dict[Lane, bytes]


@dataclass
class Write:
    offset: int
    length: int
    fill: int  # Seeds the content. 0 gives zeroes.
    sent: float  # The first attempt.
    answered: float = math.inf
    given: bytes = b""  # In place of `fill`.

    def content(self) -> bytes:
        if self.given:
            return self.given
        return random.Random(self.fill).randbytes(self.length) if self.fill else bytes(self.length)


@dataclass
class Read:
    offset: int
    length: int
    crc: int
    sent: float
    answered: float


@dataclass
class Failure:
    connected: float
    at: float
    error: str


@dataclass
class History:
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    failures: list[Failure] = field(default_factory=list)
    flushes: list[float] = field(default_factory=list)  # When a flush or a FUA write was answered.
    returns: list[Read] = field(default_factory=list)  # The whole lane, on each reconnection.


@dataclass
class Report:
    """One answer of `tidemark status`."""
    at: float
    role: str
    lag: float | None
    promotable: bool
    problems: list[str]


class Diary:
    """One client's file. Unbuffered, since a client ends by being killed."""

    def __init__(self, path: Path) -> None:
        self._file = open(path, "ab", buffering=0)

    def add(self, event: str, lane: Lane, *values: object) -> None:
        self._file.write(json.dumps([event, *lane, *values]).encode() + b"\n")


def whole_lines(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def load_histories(folder: Path) -> dict[Lane, History]:
    histories: dict[Lane, History] = defaultdict(History)
    for path in sorted(folder.glob("*.client")):
        for event, volume, start, *values in whole_lines(path):
            history = histories[Lane(volume, start)]
            match event:
                case "write":
                    history.writes.append(Write(*values))
                case "answer":
                    history.writes[-1].answered = values[0]
                case "read":
                    history.reads.append(Read(*values))
                case "return":
                    history.returns.append(Read(*values))
                case "flush":
                    history.flushes.append(values[0])
                case "failure":
                    history.failures.append(Failure(*values))
    return dict(histories)


def load_reports(folder: Path, epoch: int) -> list[Report]:
    return [Report(line["answered_at_boot_ns"] / 1e9, line["role"], line["lag_seconds"],
                   line["promotable"], line["problems"])
            for path in sorted(folder.glob("*.status")) for line in whole_lines(path)
            if line["epoch"] == epoch]
