"""Compares the raw monotonic clocks of machines, and gives them all one moment to start at.

Usage: clock.py serve, on one machine.
       clock.py ask HOST prints this clock, what to add to get HOST's, and the round trip.
       clock.py wait HOST returns 6 s after the first machine has called it.
"""
import socket
import sys
import time

PORT = 7501


def now() -> float:
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


def serve() -> None:
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind(("", PORT))
    start = 0.0
    while True:
        question, sender = listener.recvfrom(64)
        if question.startswith(b"wait") and not start:
            start = now() + 6
        listener.sendto(question + f" {now()} {start}".encode(), sender)


def quickest_exchange(host: str, verb: str) -> tuple[float, float, float]:
    """The round trip, the offset and the start."""
    asker = socket.socket(type=socket.SOCK_DGRAM)
    asker.connect((host, PORT))
    asker.settimeout(1)
    exchanges = []
    for _ in range(30):
        try:
            asker.send(f"{verb} {now()}".encode())
            sent, there, start = map(float, asker.recv(128).split()[1:])
        except TimeoutError:
            continue
        trip = now() - sent
        exchanges.append((trip, there - sent - trip / 2, start))
        time.sleep(0.01)
    return min(exchanges)


if sys.argv[1] == "serve":
    serve()
trip, offset, start = quickest_exchange(sys.argv[2], sys.argv[1])
if sys.argv[1] == "ask":
    print(now(), offset, trip)
else:
    time.sleep(max(0, start - offset - now()))
