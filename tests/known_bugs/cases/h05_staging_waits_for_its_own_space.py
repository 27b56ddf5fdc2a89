# H5: a promoted site's writes hang on staging that fills its disk.
# Takes about 60 s.
"""After an outage the standby stages a cycle that only just fits its disk, and commits it.

The cycle only overwrites, so applying it needs no space and gives all the staged space back.
The standby must go on by itself, and take writes once it is promoted.
"""
import os
import time

import rig
from rig import FAULT, MIB, Lab, finish, give_up

JOURNAL, USED = 32, 96  # In MiB.
FREE = 104 if FAULT else 160
rig.SHAPE = f"--hosts 3 --databases 3 --volume-size 256MiB --journal-size {JOURNAL}MiB"


def free_on(lab: Lab, node: str) -> int:
    facts = os.statvfs(lab.disk(node))
    return facts.f_bavail * facts.f_frsize // MIB


with Lab("--disk-size", "512MiB", "--save-size", "4MiB") as lab:
    volume = lab.open("east", "db000.data")
    volume.save(os.urandom(USED * MIB))
    lab.settle()
    for node in ("west-0", "west-1"):
        with open(lab.disk(node) / "other-files", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, (free_on(lab, node) - FREE) * MIB)

    lab.lab("link", "down")
    for _ in range(2):  # More than save_size is overwritten, so the outage crosses as one cycle.
        mail = os.urandom(USED * MIB)
        volume.save(mail)
    lab.lab("link", "up")
    if not lab.has_replicated(within=40):
        give_up(f"the cycle was not committed: {lab.status('west')['problems']}")
    time.sleep(5)
    print("MiB free once the cycle is committed:", free_on(lab, "west-0"), "of", FREE)
    print("problems:", lab.status("west")["problems"])

    if not lab.fail_over():
        give_up("the promotion failed")
    promoted = lab.open("west", "db000.data")
    if promoted.read((USED - 1) * MIB, MIB) != mail[-MIB:]:
        finish(False, "the promoted site lacks the committed cycle")
    taken = 0
    while taken < USED and promoted.write(os.urandom(MIB), taken * MIB, within=30):
        taken += 1
finish(taken == USED, f"the promoted site took {taken} of {USED} MiB of overwrites")
