# H1: a link outage fills the source's disk, and writes hang.
# Takes about 70 s.
"""P4: a link outage must not stop writes on a disk that holds the volumes and journal twice over.

Old content saved for the standby takes the free space. A write to a hole then finds none.
With `--control`, the link stays up.
"""
import os
import shutil
import sys
import time

import nbd
from load_rig import Rig, finish

MIB = 1 << 20


def write(handle: nbd.NBD, first_mib: int, mibs: int, patience: float) -> bool:
    for at in range(first_mib, first_mib + mibs):
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(os.urandom(MIB))), at * MIB)
        deadline = time.time() + patience
        while not handle.aio_command_completed(cookie):
            if time.time() > deadline:
                return False
            handle.poll(100)
    return True


with Rig("outage-blocks-writes", hosts=1, databases=1, split=False, standby_nodes=2,
         volume_size="40MiB", journal_size="8MiB", disk_size="192MiB", bandwidth="100MB/s") as r:
    disk, handle = r.dir / "data/east-0", nbd.NBD()
    handle.connect_uri(r.exports("east", "db000.data").read_text().split()[1])
    if "--control" not in sys.argv:
        r.lab("link", "down")
    for _ in range(30):  # A log that wraps.
        if shutil.disk_usage(disk).free < 28 * MIB:
            break
        write(handle, 0, 8, 10)
        time.sleep(1)
    if write(handle, 8, 32, 10):
        finish(True, "no write waited 10 s")
    saved = sum(f.stat().st_blocks * 512 for f in disk.rglob("saves")) // MIB
    print(*r.problems(), sep="\n")
    r.lab("link", "up")
    healed = write(handle, 0, 1, 30)
    print(*r.problems(), sep="\n")
    r.lab("kill", "east-0")
    r.lab("start", "east-0")
    print(f"{r.calm(30)} s after a restart of the node, the lag was normal")
    finish(False, f"writes hang, with {saved} of 192 MiB held by saves; "
                  f"30 s after the link's return they {'go on' if healed else 'still hang'}")
