# S5: one starved source node holds the recovery point back.
# Takes about 130 s.
"""P2: one mirrored source host that runs 2 ms in every 500 must not hold back every database.

It depends on scheduling: a pass of one run does not show a cure.
"""
import time

from load_rig import MIRRORS_ON, Rig, finish

with Rig("slow-source-stalls-group", set=MIRRORS_ON) as r:
    r.load("--rate", 1500)
    time.sleep(1)
    assert r.mirrored() < 20
    r.stutter(r.follower("east"), .5, .002, 120)
    finish(r.peak() <= 30, f"lag {r.peak():.1f} s on a healthy link (promise: 30)")
