# S19: a restart of a source node in a burst doubles the lag.
# Takes about 110 s.
"""P2: one clean restart of a source node as a burst of 60 s ends.

The link's floor for the highest lag is a third of the burst. The bar is half of it.
"""
import time

from load_rig import Rig, finish

with Rig("restart-in-backlog", bandwidth="6MB/s", journal_size="8MiB") as r:
    r.load("--phase", "8MB/s:60s", "--phase", "3MB/s:200s",
           "--content", "encrypted", "--no-overwrite")
    time.sleep(60)
    r.lab("stop", "east-1")
    r.lab("start", "east-1")
    r.calm(120)
    finish(r.peak() <= 30, f"the image stood still for {r.standstill()} s; "
                           f"the lag peaked at {r.peak() / 60:.2f} of the burst (floor 0.33)")
