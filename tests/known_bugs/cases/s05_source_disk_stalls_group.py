# S5: one source node whose syncs hang stalls the recovery point.
# Takes about 55 s.
"""P2: one mirrored source host whose syncs hang must not hold back every database."""
import time

from load_rig import EVER, MIRRORS_ON, Rig, finish

with Rig("source-disk-stalls-group", hosts=4, databases=8, split=False, set=MIRRORS_ON) as r:
    r.fit_slow_disk("east-2")
    r.load("--rate", 500)
    time.sleep(1)
    assert r.mirrored() < 20
    r.slow_disk("east-2", EVER)
    time.sleep(40)
    print(r.tidemark("status", "east"), r.tidemark("status", "west"), sep="")
    loss = r.loss()
    finish(loss <= 30, f"lost {loss:.1f} s on a healthy link (promise: 30)")
