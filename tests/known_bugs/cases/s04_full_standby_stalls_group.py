# S4: one full standby node of three stalls the recovery point.
# Takes about 60 s.
"""P2: one full standby node of three must cost no more than a dead one, as each shard has two."""
import time

from load_rig import Rig, finish

with Rig("full-standby-stalls-group", hosts=3, databases=6, disk_size="1GiB",
         journal_size="4MiB") as r:
    r.load("--rate", 1000)
    time.sleep(1)
    r.lab("fill", "west-1")
    time.sleep(50)
    print(r.tidemark("status", "west"), end="")
    lag = r.sample().lag
    r.lab("kill", "west-1")
    print(f"{r.calm(30)} s after that node was killed, the lag was normal")
    finish(lag <= 30, f"lag {lag:.1f} s on a healthy link (promise: 30)")
