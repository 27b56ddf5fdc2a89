# S19: a full save space in a burst triples the lag.
# Takes about 110 s.
"""P2: a burst of 45 s overwrites more than `save_size` holds.

The link's floor for the highest lag is a third of the burst. The bar is half of it.
"""
import time

from load_rig import Rig, finish

with Rig("saves-full-in-burst", bandwidth="6MB/s", journal_size="8MiB", volume_size="4MiB",
         save_size="1MiB") as r:
    r.load("--phase", "8MB/s:45s", "--phase", "4.5MB/s:200s",
           "--content", "encrypted", "--no-overwrite")
    time.sleep(45)
    r.calm(180)
    finish(r.peak() <= 22.5, f"the image stood still for {r.standstill()} s; "
                             f"the lag peaked at {r.peak() / 45:.2f} of the burst (floor 0.33)")
