"""Writes pages of 8 KiB all over large volumes, open-loop and with FUA, and checks them later.

The mail load keeps a database's new pages within 2 MiB, so it cannot show what scattering costs.
An eighth of a page is random, so that the link carries about what it does at the mail's peak.

Usage: scatter.py write RATE SECONDS <EXPORTS >scatter.json, with lines of "VOLUME NBD-URI".
       scatter.py check SCATTER_JSON... <EXPORTS. It reads every answered page of those exports.
"""
import hashlib
import json
import random
import select
import socket
import struct
import sys
import time
import zlib
from pathlib import Path
from urllib.parse import urlparse

PAGE = 8192
STRIDE = 0x9E3779B97F4A7C15  # Odd, so no page of a volume of 2^n bytes comes twice.
READ, WRITE, FUA = 0, 1, 1
REPLY = struct.Struct(">IIQ")


class Volume:
    def __init__(self, name: str, uri: str):
        self.name, self.sent, self.unread = name, 0, b""
        self.due: dict[int, float] = {}
        where = urlparse(uri)
        self.socket = socket.create_connection((where.hostname, where.port or 10809))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.receive(18)
        export = where.path[1:].encode()
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export)) + export)
        self.pages = struct.unpack(">QH", self.receive(10))[0] // PAGE

    def fileno(self) -> int:
        return self.socket.fileno()

    def receive(self, length: int) -> bytes:
        return self.socket.recv(length, socket.MSG_WAITALL)

    def content(self, index: int) -> bytes:
        return hashlib.shake_128(f"{self.name} {index}".encode()).digest(PAGE // 8) * 8

    def request(self, kind: int, flags: int, index: int) -> bytes:
        page = (zlib.crc32(self.name.encode()) + index * STRIDE) % self.pages
        return struct.pack(">IHHQQI", 0x25609513, flags, kind, index, page * PAGE, PAGE)

    def write(self, due: float) -> None:
        self.socket.sendall(self.request(WRITE, FUA, self.sent) + self.content(self.sent))
        self.due[self.sent] = due
        self.sent += 1

    def answered(self) -> list[float]:
        """When the writes that have just been answered were due."""
        self.unread += (news := self.socket.recv(65536))
        whole = len(self.unread) - len(self.unread) % REPLY.size
        replies, self.unread = list(REPLY.iter_unpack(self.unread[:whole])), self.unread[whole:]
        if not news or any(error for _, error, _ in replies):
            sys.exit(f"a write to {self.name} failed")
        return [self.due.pop(index) for _, _, index in replies]

    def count_wrong(self, written: int) -> int:
        wrong = 0
        for first in range(0, written, 64):
            indexes = range(first, min(first + 64, written))
            self.socket.sendall(b"".join(self.request(READ, 0, index) for index in indexes))
            for _ in indexes:
                _, error, index = REPLY.unpack(self.receive(REPLY.size))
                wrong += bool(error) or self.receive(PAGE) != self.content(index)
        return wrong


def write(volumes: list[Volume], rate: float, seconds: float) -> None:
    due = time.monotonic()
    end, latencies = due + seconds, []
    while due < end or any(volume.due for volume in volumes):
        if due < end and due <= time.monotonic():
            random.choice(volumes).write(due)
            due += random.expovariate(rate)
        wait = max(0, due - time.monotonic()) if due < end else 1
        for volume in select.select(volumes, [], [], wait)[0]:
            latencies += [time.monotonic() - then for then in volume.answered()]
    latencies.sort()
    print(json.dumps({"written": {volume.name: volume.sent for volume in volumes},
                      "seconds": max(end, time.monotonic()) - end + seconds,
                      "latency": [latencies[int((len(latencies) - 1) * share)]
                                  for share in (0.5, 0.99, 0.999, 1)]}))


def check(volumes: list[Volume], reports: list[str]) -> None:
    written = {name: count for path in reports
               for name, count in json.loads(Path(path).read_text())["written"].items()}
    print(sum(written[volume.name] for volume in volumes), "pages read,",
          sum(volume.count_wrong(written[volume.name]) for volume in volumes), "wrong")


exports = [Volume(*line.split()) for line in sys.stdin]
if sys.argv[1] == "write":
    write(exports, float(sys.argv[2]), float(sys.argv[3]))
else:
    check(exports, sys.argv[2:])
