#!/usr/bin/python3
"""The longest reply of another client, beside one large request. Run it as root.

    beside.py BIN [OPTION OF `tidemark-lab up`...]

The lab is under TMPDIR. A cell has the median and the worst of nine tries, in ms.
ROWS names some of the rows, with a bar between two.
"""
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

import nbd

MIB = 1 << 20
PIECE = MIB // 4
DATA = b"mail" * 8 * MIB
Request = Callable[[nbd.NBD], object]
LARGE: dict[str, Request] = {
    "nothing": lambda _: time.sleep(0.1),
    "a write of 32 MiB": lambda volume: volume.pwrite(DATA, 0),
    "32 MiB in writes of 256 KiB": lambda volume: [
        volume.pwrite(DATA[:PIECE], at) for at in range(0, len(DATA), PIECE)],
    "a trim of 1 GiB": lambda volume: volume.trim(1024 * MIB, 0),
}
SMALL: dict[str, Request] = {
    "read": lambda volume: volume.pread(512, 0),
    "write": lambda volume: volume.pwrite(b"log." * 128, 0),
}


def connect(uri: str) -> nbd.NBD:
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


def ask(volume: nbd.NBD, request: Request) -> None:
    request(volume)  # It lets go of Python's lock meanwhile.
    time.sleep(0.2)  # What follows the answer counts too.


def longest(uris: dict[str, str], large: str, small: Request) -> float:
    if "trim" in large:
        filler = connect(uris["db000.data"])
        for at in range(0, 1024 * MIB, 256 * MIB):
            filler.pwrite(DATA, at)
        filler.shutdown()
    time.sleep(0.3)
    other, most = connect(uris["db000.log"]), 0.0
    asker = threading.Timer(0.02, ask, (connect(uris["db000.data"]), LARGE[large]))
    asker.start()
    while asker.is_alive():
        began = time.perf_counter()
        small(other)
        most = max(most, time.perf_counter() - began)
    other.shutdown()
    return most * 1e3


def main(programs: Path, *options: str) -> None:
    with tempfile.TemporaryDirectory() as top:
        Path(top).chmod(0o755)
        lab = [f"{programs}/tidemark-lab", "--dir", f"{top}/lab"]
        subprocess.run([lab[0], "up", *lab[1:], "--journal-size", "256MiB", *options], check=True,
                       stdout=subprocess.DEVNULL)
        try:
            listed = subprocess.check_output([programs / "tidemark", "exports", "--config",
                                              f"{top}/lab/cluster.toml", "--site", "east"],
                                             text=True)
            uris = {name: uri for name, uri in map(str.split, listed.splitlines())}
            for large in os.environ.get("ROWS", "|".join(LARGE)).split("|"):
                cells = {name: [longest(uris, large, small) for _ in range(9)] for name,
                         small in SMALL.items()}
                print(f"| {large} |",
                      *(f"{name} {statistics.median(times):.1f}; {max(times):.1f} |" for name,
                        times in cells.items()),
                      flush=True)
        finally:
            subprocess.run([lab[0], "down", *lab[1:]], stdout=subprocess.DEVNULL)


main(Path(sys.argv[1]), *sys.argv[2:])
