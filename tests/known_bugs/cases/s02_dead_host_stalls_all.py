# S2: a host that dies without mirrors stalls every database.
# Takes about 55 s.
"""A host takes a short burst, the link drains it, and the host dies. P2 must hold for the rest."""
import os
import signal
import struct
import time

from rig import FAULT, MIB, Lab, finish, give_up

with Lab() as lab:
    bulk, other = lab.open("east", "db000.data"), lab.open("east", "db001.log")
    lab.settle()
    lab.lab("link", "--bandwidth", "50MB/s")
    pids = lab.pids("east-0")
    if FAULT:
        bulk.save(os.urandom(64 * MIB))
    if not lab.has_replicated():
        give_up("the burst did not drain")
    os.kill(pids[0], signal.SIGKILL)
    end = time.time() + 40
    while time.time() < end:
        other.save(struct.pack("d", time.time()))
        time.sleep(0.02)
    print("problems:", lab.status("east")["problems"], "lag:", lab.status("west")["lag_seconds"])
    if not lab.fail_over() and lab.tidemark("promote", "west", "--yes", "--image", "newest",
                                            check=False).returncode:
        finish(False, "the promotion failed")
    newest = struct.unpack_from("d", lab.read("west", "db001.log") or bytes(8))[0]
    lost = min(end - newest, 40)
finish(lost < 30, f"{lost:.1f} s of a healthy host's writes lost, 40 s after another host died")
