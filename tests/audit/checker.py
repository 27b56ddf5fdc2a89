"""Holds a record against the promises.

An image is right if there is a moment such that it has every write that was answered, or seen by a
read, before that moment, and none that was sent after it. Each state of a lane allows a span of
such moments, so the spans of the lanes must meet.
"""

import bisect
import math
import zlib
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Iterator, NamedTuple

from .record import History, Image, Lane, Read, Report, Write

RECOVERY_POINT_SECONDS = 30


@dataclass
class Copy:
    """An image that was read from a site."""
    name: str
    image: Image
    chosen_at: float  # Earlier reports of lag bind it.
    is_whole: bool = False  # It must have every answered write.
    none_after: float = math.inf  # It may have no write that was sent later.
    is_newest: bool = False  # The newest of two images, which reports of that lag bind.


@dataclass
class Harm:
    """A time in which some promises are not owed."""
    begin: float
    end: float = math.inf
    volumes: set[str] = field(default_factory=set)  # Their requests may fail.
    costs_the_image: bool = False  # The standby need not be promotable.
    stalls: bool = False  # The recovery point need not move.
    leaves_behind: bool = False  # Only that of the newest image must.
    nodes: set[str] = field(default_factory=set)  # That were struck.
    upsets_the_standby: bool = False  # It need not know whether it is promotable.

    def overlaps(self, begin: float, end: float) -> bool:
        return self.begin <= end and begin <= self.end


class Span(NamedTuple):
    """What it means for a lane to be in the state after so many writes."""
    writes: int
    newest_sent: float
    next_known: float  # When the first write that it lacks was answered or seen.
    next_answered: float


def states(base: bytes, history: History) -> Iterator[bytearray]:
    state = bytearray(base)
    yield state
    for write in history.writes:
        state[write.offset:write.offset + write.length] = write.content()
        yield state


class Verdict:
    def __init__(self, base: Image, histories: dict[Lane, History], reports: list[Report],
                 copies: list[Copy], harms: list[Harm]) -> None:
        self.breaches: list[str] = []
        self.lost_seconds: dict[str, float] = {}  # By copy.
        self._histories = {lane: histories.get(lane, History()) for lane in base}
        matches = {lane: self._spans(lane, base[lane], copies, self._check_reads(lane, base[lane]))
                   for lane in base}
        for number, copy in enumerate(copies):
            spans = {lane: matches[lane][number] for lane in copy.image}
            if (point := self._check_order(copy, spans)) is not None:
                self._check_recovery_point(copy, point, reports)
        self._check_failures(harms)
        self._check_promotable(reports, harms)
        self._check_lag(reports, harms)

    def check_fence(self, fenced_at: float) -> None:
        for lane, history in self._histories.items():
            requests: list[Write | Read] = [*history.writes, *history.reads]
            if late := [request for request in requests
                        if fenced_at < request.sent and request.answered < math.inf]:
                self.breaches.append(f"P6: {lane} answered after its fence, such as {late[0]}")

    def _check_reads(self, lane: Lane, base: bytes) -> list[float]:
        """Also gives the time at which each write was first known to a client."""
        history = self._histories[lane]
        sent = [write.sent for write in history.writes]
        answered = [write.answered for write in history.writes]
        known = list(answered)
        due = defaultdict(list)
        for read in history.reads + history.returns:
            due[bisect.bisect(answered, read.sent)].append(read)
        unexplained: list[Read] = []
        for count, state in enumerate(states(base, history)):
            waiting, unexplained = unexplained + due[count], []
            for read in waiting:
                if zlib.crc32(state[read.offset:read.offset + read.length]) == read.crc:
                    if count:
                        known[count - 1] = min(known[count - 1], read.answered)
                elif count < bisect.bisect(sent, read.answered):
                    unexplained.append(read)
                else:
                    self.breaches.append(f"reads: {lane} gave stale or wrong bytes: {read}")
        return known

    def _spans(self, lane: Lane, base: bytes, copies: list[Copy],
               known: list[float]) -> list[list[Span]]:
        """For each copy, the states of the lane that it matches."""
        writes = self._histories[lane].writes
        sent = [-math.inf] + [write.sent for write in writes]
        answered = [write.answered for write in writes] + [math.inf]
        known = known + [math.inf]
        found = [copy.image.get(lane) for copy in copies]
        spans: list[list[Span]] = [[] for _ in copies]
        for count, state in enumerate(states(base, self._histories[lane])):
            for row, content in zip(spans, found):
                if state == content:
                    row.append(Span(count, sent[count], known[count], answered[count]))
        return spans

    def _check_order(self, copy: Copy, spans: dict[Lane, list[Span]]) -> float | None:
        """Gives the time of the first answer whose write the copy lacks, at best."""
        if foreign := [lane for lane in spans if not spans[lane]]:
            self.breaches.append(f"P1: {copy.name} has bytes that no prefix gives, in {foreign}")
            return None
        for moment in sorted({span.newest_sent for row in spans.values() for span in row})[::-1]:
            fits = [[span.next_answered for span in row
                     if span.newest_sent <= moment <= span.next_known] for row in spans.values()]
            if all(fits) and moment <= copy.none_after:
                return min(max(row) for row in fits)
        ahead = max(spans, key=lambda lane: spans[lane][0].newest_sent)
        behind = min(spans, key=lambda lane: spans[lane][-1].next_known)
        self.breaches.append(f"P1: {copy.name} is out of order: {ahead} is at {spans[ahead][0]}, "
                             f"but {behind} is at {spans[behind][-1]}")
        return None

    def _check_recovery_point(self, copy: Copy, point: float, reports: list[Report]) -> None:
        last = max((write.answered for history in self._histories.values()
                    for write in history.writes if write.answered < math.inf), default=point)
        self.lost_seconds[copy.name] = last - point if point < math.inf else 0
        if copy.is_whole and point < math.inf:
            self.breaches.append(f"no loss: {copy.name} lacks a write answered at {point}")
        if false := [report for report in reports if report.at <= copy.chosen_at
                     and (lag := report.newest_lag if copy.is_newest else report.lag) is not None
                     and report.at - lag > point]:
            self.breaches.append(f"P3: {copy.name} lacks a write answered at {point}, which "
                                 f"{len(false)} reports called safe, such as {false[0]}")

    def _check_failures(self, harms: list[Harm]) -> None:
        for lane, history in self._histories.items():
            if unfair := [failure for failure in history.failures if not any(
                    lane.volume in harm.volumes and harm.overlaps(failure.connected, failure.at)
                    for harm in harms)]:
                self.breaches.append(f"P4: {len(unfair)} requests to {lane} failed though its "
                                     f"host was spared, such as {unfair[0]}")

    def _check_promotable(self, reports: list[Report], harms: list[Harm]) -> None:
        def is_in_doubt(report: Report) -> bool:
            """A node that nobody struck was too busy to answer, so it counts as away too."""
            if report.promotable is None and any(
                    harm.upsets_the_standby and harm.overlaps(report.at, report.at)
                    for harm in harms):
                return True
            silent = {line.split(":")[0] for line in report.problems if "no answer in time" in line}
            return bool(silent.difference(*(harm.nodes for harm in harms
                                            if harm.overlaps(report.at, report.at))))
        if denials := [report for report in reports
                       if report.role == "target" and not report.promotable
                       and report.older_image != "before-rejoin"
                       and not is_in_doubt(report)
                       and not any(harm.costs_the_image and harm.overlaps(report.at, report.at)
                                   for harm in harms)]:
            self.breaches.append(f"P5: the standby was not promotable in {len(denials)} reports, "
                                 f"such as {denials[0]}")

    def _check_lag(self, reports: list[Report], harms: list[Harm]) -> None:
        """P3 holds each report against the images, so a low lag is a recent recovery point."""
        point = newest = min((report.at - (report.lag or 0) for report in reports), default=0)
        late = []
        for report in sorted(reports, key=lambda report: report.at):
            if report.lag is not None:
                point = max(point, report.at - report.lag)
            if report.newest_lag is not None:
                newest = max(newest, report.at - report.newest_lag)
            owed = report.at - RECOVERY_POINT_SECONDS
            excuses = [harm for harm in harms if harm.overlaps(owed, report.at)]
            reached = max(point, newest) if any(harm.leaves_behind for harm in excuses) else point
            if reached < owed and not any(harm.stalls for harm in excuses):
                late.append(report)
        if late:
            self.breaches.append(f"P2: {len(late)} reports were too far behind, such as {late[0]}")
