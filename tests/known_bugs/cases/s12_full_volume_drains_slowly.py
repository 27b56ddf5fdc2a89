# S12: a backlog never drains from a full and fragmented file.
# Takes about 120 s.
"""P2: the lag must come back from an outage of 4 s, also on a large volume with no holes left.

TMPDIR must be on ext4. A database file of 2 GiB had 210 extents there, so a full one of 2 TiB has
some 200,000. This volume is small, but has as many. It is rewritten at a tenth of the link.
With `--control`, it is made in one piece.
"""
import ctypes
import os
import sys
import time
from pathlib import Path

import nbd
from load_rig import Rig, finish, run

MIB, BLOCK, SIZE_MIB = 1 << 20, 4096, 800
COLLAPSE_RANGE = 8


def make_in_pieces(path: Path) -> None:
    """Allocates twice the size, and cuts out every other block."""
    path.parent.mkdir(parents=True, exist_ok=True)
    fallocate = ctypes.CDLL(None).fallocate
    with open(path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 2 * SIZE_MIB * MIB)
        for at in range(0, SIZE_MIB * MIB, BLOCK):
            assert fallocate(file.fileno(), COLLAPSE_RANGE, ctypes.c_long(at),
                             ctypes.c_long(BLOCK)) == 0, "TMPDIR is not on ext4"


with Rig("full-volume-drains-slowly", hosts=1, databases=1, split=False, standby_nodes=1,
         volume_size=SIZE_MIB * MIB, bandwidth="100MB/s", no_start=True) as r:
    volume = r.dir / "data/east-0/shards/mbx000/volumes/db000.data"
    if "--control" not in sys.argv:
        make_in_pieces(volume)
    r.lab("start", "all")
    r.lab("wait")
    handle = nbd.NBD()
    handle.connect_uri(r.exports("east", "db000.data").read_text().split()[1])
    for n in range(SIZE_MIB):
        handle.pwrite(b"x" * MIB, n * MIB)
        time.sleep(.02)
    time.sleep(2)
    r.calm(120)
    print(run("filefrag", volume).split(": ")[1], end="")
    start, longest = time.time(), 0.0
    for n in range(700):  # 10 MiB/s for 70 s.
        if n in (50, 90):
            print(f"lag {r.sample().lag:.2f} s")
            r.lab("link", "down" if n == 50 else "up")
        time.sleep(max(0, start + n / 10 - time.time()))
        began = time.time()
        handle.pwrite(os.urandom(MIB), n % 400 * MIB)
        longest = max(longest, time.time() - began)
    lag = r.sample().lag
    print(r.tidemark("status", "east"), end="")
    finish(lag < 1, f"longest write {longest:.2f} s; lag {lag:.1f} s a minute after the outage")
