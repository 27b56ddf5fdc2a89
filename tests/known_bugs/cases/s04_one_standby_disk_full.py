# S4: one full standby node of two stalls the recovery point.
# Takes about 70 s.
"""One of the standby's two nodes fills its disk. The other copy has room.

Right: the sound copy carries the group, as it does when that node is dead: lag under 30 s.
"""
from field_rig import Lab, finish, worst_lag, writers, wrong_after_failover

with Lab("--disk-size 256MiB") as lab:
    lab.start()
    load = writers(lab, size=65536)
    lab.do("fill", "west-0")
    lag = worst_lag(lab, 60)
    print(lab.order("status", "west")[1])
    lab.do("kill", "west-0")
    print("caught up once the full node was killed:", lab.settle(15), f"(lag {lab.lag():.2f} s)")
    wrong = wrong_after_failover(lab, load)
    finish(lag < 30 and not wrong, f"{wrong} wrong sectors; worst lag {lag:.1f} s in 60 s")
