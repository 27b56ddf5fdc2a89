# S17: after an empty etcd, a sound disk is refused for good.
# Takes about 35 s.
"""A mirrored host loses power, and is stood in for. Meanwhile the site's etcd is started empty.

"etcd needs no backup". The host returns on its own disk, and must serve again with its last write,
by itself or after a `restore` that gives nothing up.
"""
import os
import signal
import time

from rig import BLOCK, FAULT, Lab, finish, give_up, until

with Lab("--set", "replication.mirrors=on", power_cuts="east-0") as lab:
    mail, volume = os.urandom(BLOCK), lab.open("east", "db000.data")
    lab.settle()
    if not until(lambda: lab.status("east")["survives_one_loss"], 20):
        give_up("the hosts are not mirrored")
    pid = lab.pids("east-0")[0]
    if not volume.write(mail, fua=False):
        give_up("a write failed")
    os.kill(pid, signal.SIGKILL)
    lab.lab("kill", "east-0")
    lab.drop_unsynced()
    if not lab.has_replicated():
        give_up("nobody stood in")
    if FAULT:
        lab.lab("wipe", "east-etcd")
        lab.lab("start", "east-etcd")
        time.sleep(3)
    lab.lab("start", "east-0")
    is_back = lab.read("east", "db000.data") == mail
    if not is_back:
        print("problems:", lab.status("east")["problems"])
        said = lab.tidemark("restore", "east", check=False)
        print((said.stdout + said.stderr).strip())
    is_restored = is_back or lab.read("east", "db000.data") == mail
finish(is_restored, f"it serves by itself: {is_back}; by a restore without --yes: {is_restored}")
