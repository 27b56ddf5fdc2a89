# S4: one standby node whose syncs hang stalls the recovery point.
# Takes about 60 s.
"""P2: one standby node of three whose syncs hang must cost no more than a dead one."""
import time

from load_rig import EVER, Rig, finish

with Rig("standby-disk-stalls-group", hosts=3, databases=6) as r:
    r.fit_slow_disk("west-1")
    r.load("--rate", 500)
    time.sleep(3)
    r.slow_disk("west-1", EVER)
    time.sleep(40)
    print(r.tidemark("status", "east"), r.tidemark("status", "west"), sep="")
    loss = r.loss()
    finish(loss <= 30, f"lost {loss:.1f} s on a healthy link (promise: 30)")
