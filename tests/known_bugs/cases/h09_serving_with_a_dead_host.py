# H9: `serving` is true while a detached host's volumes are down.
# Takes about 15 s.
"""A source host dies and is detached. `serving` is documented as "all its shards take writes"."""
import time

from rig import FAULT, Lab, finish

with Lab() as lab:
    lab.settle()
    if FAULT:
        lab.lab("link", "down")  # It restarts in an outage, so nobody can stand in for it.
        lab.lab("kill", "east-1")
        lab.lab("start", "east-1")
        lab.open("east", "db001.data").save(b"mail")
        lab.lab("kill", "east-1")
        lab.lab("link", "up")
        time.sleep(3)
        print("serving before the detach:", lab.status("east")["serving"])
        lab.tidemark("detach", "east", "--yes", "mbx001", check=False)
        time.sleep(2)
    status = lab.status("east")
    is_served = lab.try_open("east", "db001.data", 2) is not None
finish(is_served or not status["serving"],
       f"serving: {status['serving']}, state {status['state']}; db001.data is served: {is_served}")
