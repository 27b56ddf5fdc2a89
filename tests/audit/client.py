"""NBD clients. Each is a process that runs until it is killed."""

import itertools
import random
import socket
import time
import zlib
from functools import partial
from pathlib import Path
from typing import Callable, TypeVar

import nbd

from .record import LANE_BYTES, Diary, Lane, Write, now

SECTOR = 512
T = TypeVar("T")


def connect(uri: str, only_reads: bool = False) -> nbd.NBD:
    handle = nbd.NBD()
    # Over TCP, reading another's lane under the plain name would end the other's connection.
    handle.connect_uri(uri + "@read-only" if only_reads and uri.startswith("nbd://") else uri)
    if uri.startswith("nbd://"):
        # A host that loses its power closes nothing, so only a probe ends the wait for an answer.
        with socket.fromfd(handle.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM) as tcp:
            tcp.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                tcp.setsockopt(socket.IPPROTO_TCP, option, 1)
    return handle


class Client:
    def __init__(self, exports: dict[str, str], path: Path, seed: int, burst_flag: Path) -> None:
        self._exports = exports
        self._diary = Diary(path)
        self._dice = random.Random(seed)
        self._burst_flag = burst_flag
        self._connections: dict[tuple[str, bool], tuple[nbd.NBD, float]] = {}
        self._watched: Lane | None = None
        self._written: set[Lane] = set()

    def write_chain(self, lanes: list[Lane]) -> None:
        """Goes round the lanes. Each write is sent as soon as the one before it is answered."""
        while True:
            is_burst = self._burst_flag.exists()
            for lane in lanes * self._dice.choice([1, 1, 3]):
                self._write(lane, is_burst)
            if self._dice.random() < 0.03:
                self._read(self._dice.choice(lanes), 0, LANE_BYTES)
            time.sleep(self._dice.expovariate(1 / 0.02))

    def watch_and_write(self, watched: Lane, own: Lane) -> None:
        """Reads another client's busiest sector, and writes on the strength of what it saw."""
        self._watched = watched
        for turn in itertools.count():
            self._read(watched, -watched.start % SECTOR, SECTOR)
            if turn % 2:
                self._write(own, is_burst=False)
            time.sleep(self._dice.expovariate(1 / 0.005))

    def _write(self, lane: Lane, is_burst: bool) -> None:
        dice = self._dice
        length = dice.choice([1, 512, 4096, dice.randint(1, 9000), dice.randint(1, 9000)])
        if is_burst or dice.random() < 0.005:
            length = dice.randint(1, 100_000)
        offset = dice.randrange(dice.choice([SECTOR, 40_000] + [LANE_BYTES - length] * 2))
        if dice.random() < 0.3:
            offset += -(lane.start + offset) % 4096
        offset = min(offset, LANE_BYTES - length)
        verb = dice.choices(["pwrite", "zero", "trim"], [18, 1, 1])[0]
        flags = dice.choice([0, 0, 0, nbd.CMD_FLAG_FUA])
        if verb == "zero":
            flags |= dice.choice([0, nbd.CMD_FLAG_NO_HOLE])
        fill = dice.randint(1, 1 << 48) if verb == "pwrite" else 0
        what = Write(offset, length, fill, 0).content() if fill else length
        self._diary.add("write", lane, offset, length, fill, now())
        self._insist(lane, lambda handle: getattr(handle, verb)(what, lane.start + offset, flags))
        self._diary.add("answer", lane, now())
        self._written.add(lane)
        if dice.random() < 0.05:
            self._insist(lane, nbd.NBD.flush)

    def _read(self, lane: Lane, offset: int, length: int) -> None:
        sent = now()
        data = self._insist(lane, partial(nbd.NBD.pread, count=length, offset=lane.start + offset))
        answered = now()
        self._diary.add("read", lane, offset, length, zlib.crc32(data), sent, answered)

    def _connect(self, volume: str, only_reads: bool) -> nbd.NBD:
        """Notes what has become of the earlier writes, before a new one can hide a loss."""
        handle = connect(self._exports[volume], only_reads)
        for lane in (lane for lane in self._written if lane.volume == volume):
            sent = now()
            crc = zlib.crc32(handle.pread(LANE_BYTES, lane.start))
            self._diary.add("return", lane, 0, LANE_BYTES, crc, sent, now())
        return handle

    def _insist(self, lane: Lane, request: Callable[[nbd.NBD], T]) -> T:
        key = lane.volume, lane == self._watched
        while True:
            handle, connected = self._connections.pop(key, (None, now()))
            try:
                handle = handle or self._connect(*key)
                answer = request(handle)
                self._connections[key] = handle, connected
                return answer
            except nbd.Error as error:
                self._diary.add("failure", lane, connected, now(), error.string)
                time.sleep(0.1)
