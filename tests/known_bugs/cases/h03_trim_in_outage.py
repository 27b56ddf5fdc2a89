# H3: one large trim holds all of a shard's writes.
# Takes about 50 s.
"""P4: during an outage, one trim of 1 GiB that has not crossed must not hold the host's writes.

With `--control`, the link stays up. The lab is on a tmpfs, where SEEK_HOLE costs
in 1 GiB what it costs on ext4 in a full volume of some hundred GiB.
"""
import math
import os
import sys
import tempfile
import time

import nbd
from load_rig import Rig, finish

GIB, BLOCK = 1 << 30, os.urandom(32 << 20)
tempfile.tempdir = "/dev/shm"

with Rig("trim-in-outage", hosts=1, databases=2, split=False, standby_nodes=1, volume_size="8GiB",
         journal_size="256MiB", bandwidth="300MB/s") as r:
    handle = nbd.NBD()
    handle.connect_uri(r.exports("east", "db000.data").read_text().split()[1])
    if "--control" not in sys.argv:
        r.lab("link", "down")
    for at in range(7 * GIB, 8 * GIB, len(BLOCK)):
        handle.pwrite(BLOCK, at)
    time.sleep(10)
    if "--control" in sys.argv:
        r.calm(200)
    # 20 MB/s: a busy host at the peak.
    load = r.load("--rate", "20MB/s", "--content", "encrypted", seconds=25, only="db001")
    time.sleep(3)
    handle.trim(GIB, 7 * GIB)
    load.process.wait()
    report = r.end(load)
    longest = math.inf if report["unanswered"] else report["service"]["max_seconds"]
    finish(longest < 1, f"longest write {longest:.2f} s")
