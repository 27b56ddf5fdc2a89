# S6: one starved standby node of three leaves no image.
# Takes about 170 s.
"""P2, P5: one standby node of three is starved of time, and then dies. The others are well.

It depends on scheduling, so the nodes take turns until the site reports that it has no image.
"""
import signal
import time

from load_rig import Refused, Rig, finish


def starve_one_at_a_time(r: Rig) -> str:
    for node in ["west-2", "west-1", "west-0"] * 2:
        for _ in range(10):
            r.stutter(node, .2, .002, 2, then=signal.SIGSTOP)
            if [s.status.get("promotable") for s in r.west_since(0)[-2:]] == [False, False]:
                return node
        r.lab("resume", node)
        r.calm(30)
        time.sleep(5)
    finish(r.peak() <= 30, f"always promotable; lag {r.peak():.1f} s (promise: 30)")


with Rig("slow-standby-no-image") as r:
    r.load("--rate", 1500)
    time.sleep(2)
    r.lab("kill", starve_one_at_a_time(r))
    r.disaster()
    time.sleep(5)
    print(r.tidemark("status", "west"), end="")
    try:
        loss = r.loss()
    except Refused as refusal:
        print(refusal)
        finish(False, "no image to promote, with 2 of 3 standby nodes healthy")
    finish(loss <= 30, f"lost {loss:.1f} s on a healthy link (promise: 30)")
