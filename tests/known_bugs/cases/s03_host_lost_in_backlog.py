# S3: a host that dies a few seconds into an outage stalls every database.
# Takes about 55 s.
"""P2: a source host dies for good while the link is briefly behind."""
import time

from load_rig import MIRRORS_ON, Rig, finish

with Rig("host-lost-in-backlog", hosts=4, databases=8, split=False, set=MIRRORS_ON,
         bandwidth="100MB/s") as r:
    r.load("--rate", 500, only="east-[013]/")
    # A mean host's share of the peak.
    r.load("--rate", "6.7MB/s", "--content", "encrypted", "--no-overwrite",
           seconds=8, only="east-2/")
    time.sleep(2)
    assert r.mirrored() < 20
    r.lab("link", "down")
    time.sleep(5)
    r.lab("kill", "east-2")
    r.lab("link", "up")
    r.calm(35)
    print(r.tidemark("status", "east"), end="")
    lag = r.sample().lag
    if lag > 30:
        r.tidemark("detach", "east", "--yes")
        print(f"{r.calm(30)} s after `detach`, the lag of the others was normal")
    finish(lag <= 30, f"lag {lag:.1f} s, 35 s after an outage of 5 s (promise: 30)")
