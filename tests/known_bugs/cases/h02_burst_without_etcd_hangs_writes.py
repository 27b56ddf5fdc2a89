# H2: with etcd down, a burst of large writes hangs every host.
# Takes about 80 s.
"""The source's etcd has lost its majority, and the hosts take a burst of large writes.

Running source nodes must go on taking writes. The control leaves etcd alone.
"""
import os
import threading
import time

import nbd

from rig import BLOCK, FAULT, MIB, Lab, Volume, finish, give_up, until

SIZE, IN_FLIGHT, SECONDS = 32 * MIB, 2, 20
DATA = nbd.Buffer.from_bytearray(bytearray(os.urandom(SIZE)))


def burst(volume: Volume) -> None:
    handle, end, sent = volume.handle, time.monotonic() + SECONDS, 0
    while time.monotonic() < end:
        if handle.aio_in_flight() < IN_FLIGHT:
            handle.aio_pwrite(DATA, sent * SIZE % (256 * MIB), completion=lambda _: 1)
            sent += 1
        else:
            handle.poll(100)
    while handle.aio_in_flight() and time.monotonic() < end + 20:
        handle.poll(100)


with Lab() as lab:
    volumes = [lab.open("east", f"db00{host}.data") for host in range(3) for _ in range(3)]
    logs = [lab.open("east", f"db00{host}.log") for host in range(3)]
    lab.settle()
    if not until(lambda: not lab.status("east")["exposures"], 70):
        give_up("the hosts are not mirrored")
    if FAULT:
        lab.lab("kill", "east-etcd-0", "east-etcd-1")
    time.sleep(1)
    writers = [threading.Thread(target=burst, args=(volume,)) for volume in volumes]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
    stuck = sum(not log.write(os.urandom(BLOCK), within=10) for log in logs)
    print("problems:", lab.status("east")["problems"][:1])
    if stuck:
        lab.lab("start", "east-etcd")
        print("etcd's return cures it:", all(log.write(os.urandom(BLOCK)) for log in logs))
finish(stuck == 0, f"{stuck} of 3 hosts answer no write, 20 s or more after a burst")
