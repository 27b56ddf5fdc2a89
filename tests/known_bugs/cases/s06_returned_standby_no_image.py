# S6: a standby node that returns in an outage has no image.
# Takes about 35 s.
"""P5: `promote` "works with one standby node missing", also if another rebooted a while ago."""
import time

from load_rig import Refused, Rig, finish

with Rig("returned-standby-no-image", hosts=3, databases=6) as r:
    r.load("--rate", 500)
    time.sleep(1)
    r.lab("stop", "west-0")
    time.sleep(2)
    r.lab("link", "down")
    r.lab("start", "west-0")
    time.sleep(20)  # Ample for its partners to bring it up to the committed cut.
    r.disaster()
    r.lab("kill", "west-1")
    time.sleep(3)
    print(r.tidemark("status", "west"), end="")
    try:
        finish(r.loss() < 30, "promoted")
    except Refused as refusal:
        print(refusal)
        finish(False, "no image to promote, with 2 of 3 standby nodes up for 20 s")
