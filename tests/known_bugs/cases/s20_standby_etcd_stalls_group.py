# S20: the recovery point stands still while the standby's etcd has no majority.
# Takes about 45 s.
"""P2: two of the standby's three etcd members hang."""
import time

from load_rig import Rig, finish

with Rig("standby-etcd-stalls-group", hosts=3, databases=6) as r:
    r.load("--rate", 500)
    r.lab("pause", "west-etcd-0", "west-etcd-1")
    time.sleep(35)
    finish(r.peak() <= 30, f"lag {r.peak():.1f} s on a healthy link (promise: 30)")
