# H8: to free as much as status asks for is not enough.
# Takes about 40 s.
"""Runbook: "status names the node and how much to free. Free that much; the node goes on"."""
import os
import re
import time

import nbd
from load_rig import Rig, finish

MIB = 1 << 20

with Rig("free-that-much", hosts=1, databases=1, split=False, standby_nodes=1, disk_size="512MiB",
         journal_size="8MiB", bandwidth="100MB/s") as r:
    handle = nbd.NBD()
    handle.connect_uri(r.exports("east", "db000.data").read_text().split()[1])
    r.lab("link", "down")
    for n in range(200):
        handle.pwrite(os.urandom(MIB), n * MIB)
    r.lab("fill", "west-0")
    r.lab("link", "up")
    ballast = r.dir / "data/west-0/ballast"
    asked: list[float] = []
    while r.calm(3) > 3 and len(asked) < 8:
        for number, unit in re.findall(r"free ([\d.]+) (\w?)B", " ".join(r.problems()))[-1:]:
            asked.append(float(number) * 1.01 * 1000 ** " kMG".index(unit or " "))
            os.truncate(ballast, ballast.stat().st_size - int(asked[-1]) - 4096)
        time.sleep(1)
    finish(len(asked) <= 1, f"asked {len(asked)} times for {sum(asked) / 1e6:.0f} MB in all, with "
                            f"210 MB to take; lag {r.sample().lag:.0f} s")
