# S13: a source with a full disk never ships again after an outage.
# Takes about 80 s.
"""A source disk is full, and the load only overwrites. The link drops for 10 s.

Right: once the link is back, shipping and writes go on as they did before it dropped.
"""
import os
import time

from field_rig import MIB, Lab, finish, worst_lag, writers, wrong_after_failover

with Lab("--disk-size 256MiB") as lab:
    lab.start()
    lab.connect("east", "db000.data").pwrite(os.urandom(32 * MIB), 0)
    lab.settle()
    time.sleep(3)
    load = writers(lab, size=65536)
    lab.do("fill", "east-0")
    print(f"full, link up: lag {worst_lag(lab, 10):.1f} s, longest write {load[0].longest:.2f} s")
    lab.do("link", "down")
    time.sleep(10)
    lab.do("link", "up")
    time.sleep(40)
    lag, wait = lab.lag(), load[0].longest
    print(lab.order("status", "east")[1])
    lab.do("free", "east-0")
    time.sleep(3)
    wrong = wrong_after_failover(lab, load)
    finish(lag < 30 and wait < 30 and not wrong,
           f"{wrong} wrong sectors; 40 s after the link's return: lag {lag:.1f} s, "
           f"longest write {wait:.1f} s")
