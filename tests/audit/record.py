"""What clients sent and got back, and what the status said. Times are CLOCK_BOOTTIME seconds.

A lane is a stretch of one volume with a single writer, which repeats each write until it is
answered. So a lane goes through one known series of states, however the writes overlap.
"""

import base64
import json
import math
import random
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

LANE_BYTES = (1 << 19) + 333  # Odd, so that neighbouring lanes share a sector.

# What half the writes are cut from, so that they cross the link as references.
_bytes = random.Random(0).randbytes
STOCK = _bytes(200_000) + base64.encodebytes(_bytes(75_000)) + bytes(5_000) + _bytes(100_000)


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
    fill: int  # Seeds the content. 0 gives zeroes, and an odd one a piece of the stock.
    sent: float  # The first attempt.
    answered: float = math.inf

    def content(self) -> bytes:
        if not self.fill:
            return bytes(self.length)
        if self.fill % 2 and self.length > 100:
            start = self.fill % (len(STOCK) - self.length)
            return STOCK[start:start + self.length]
        return random.Random(self.fill).randbytes(self.length)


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
    returns: list[Read] = field(default_factory=list)  # The whole lane, on each reconnection.


@dataclass
class Report:
    """One answer of `tidemark status`."""
    at: float
    role: str
    lag: float | None
    promotable: bool | None
    problems: list[str]
    older_image: str | None = None
    newest_lag: float | None = None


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
                case "failure":
                    history.failures.append(Failure(*values))
    return dict(histories)


def load_reports(folder: Path, epoch: int) -> list[Report]:
    return [Report(line["answered_at_boot_ns"] / 1e9, line["role"], line["lag_seconds"],
                   line["promotable"], line["problems"], line.get("older_image"),
                   line.get("newest_lag_seconds"))
            for path in sorted(folder.glob("*.status")) for line in whole_lines(path)
            if line["epoch"] == epoch]
