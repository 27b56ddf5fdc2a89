# S10: a shard that stops in a burst keeps the whole link.
# Takes about 65 s.
"""A host's disk fails during a burst, and its process lives on.

The other hosts must go on replicating: by a takeover, or else after `detach`.
The control ends that host's process at the same moment, in place of its disk.
"""
import fcntl
import os
import signal
import struct
import time
from pathlib import Path

from rig import FAULT, MIB, Lab, finish, give_up

EXT4_SHUTDOWN, AT_ONCE = 0x8004587D, struct.pack("I", 2)


def fail_disk(folder: Path) -> None:
    if not os.path.ismount(folder):
        give_up("the node has no file system of its own")
    descriptor = os.open(folder, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_SHUTDOWN, AT_ONCE)
    os.close(descriptor)


with Lab("--bandwidth", "10MB/s", power_cuts="east-0") as lab:
    bulk, other = lab.open("east", "db000.data"), lab.open("east", "db001.log")
    lab.settle()
    pid = lab.pids("east-0")[0]
    bulk.save(os.urandom(100 * MIB))
    time.sleep(2)
    fail_disk(lab.disk("east-0")) if FAULT else os.kill(pid, signal.SIGKILL)
    bulk.write(os.urandom(4096), within=2)

    began, was_detached = time.time(), False
    while time.time() < began + 50:
        other.save(struct.pack("d", time.time()) + os.urandom(8184))
        time.sleep(0.02)
        if not was_detached and time.time() > began + 5:
            was_detached = True  # It is refused, and not needed, if there is a stand-in.
            done = lab.tidemark("detach", "east", "--yes", check=False)
            print("detach:", done.returncode, (done.stdout + done.stderr).strip()[-150:])
    end = time.time()
    east = lab.status("east")
    print("source:", east["state"], east["problems"], "lag:", lab.status("west")["lag_seconds"])
    if not lab.fail_over("newest"):
        finish(False, "the promotion failed")
    newest = struct.unpack_from("d", lab.read("west", "db001.log") or bytes(8))[0]
    lost = min(end - newest, 50)
finish(lost < 30, f"{lost:.1f} s of a healthy host's writes lost, 50 s after another's disk failed")
