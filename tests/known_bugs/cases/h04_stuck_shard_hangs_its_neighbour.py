# H4: one stuck shard hangs large requests to its node's other shards.
# Takes about 65 s.
"""A node serves two shards, as after every failover onto a smaller site. One has its volumes on a
disk of their own, which fills, so its 14 clients wait with 8 MiB each in flight. The other shard's
disk is sound, so its reads and writes of 128 KiB must go on. With `--control` the disk has room.
"""
import os
import threading
import time

from rig import FAULT, MIB, Lab, Volume, finish, give_up, nbd, run, until

CLIENTS, DEPTH, SIZE, PATIENCE = 14, 8, 32, 45
answered: list[float] = []


def note_answer(_: object) -> int:
    answered.append(time.monotonic())
    return 1


def write_all(volume: Volume) -> None:
    buffer, handle = nbd.Buffer.from_bytearray(bytearray(os.urandom(MIB))), volume.handle
    try:
        for at in range(SIZE):
            handle.aio_pwrite(buffer, at * MIB, completion=note_answer)
            while handle.aio_in_flight() >= (DEPTH if at < SIZE - 1 else 1):
                handle.poll(1000)
    except nbd.Error:
        pass


with Lab() as lab:
    disk = lab.scratch / "own-disk"
    disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", f"size={16 if FAULT else 512}m", "tmpfs", disk)
    try:
        text = '\n[shards.archive]\nhome = { east = "east-0", west = "west-1" }\n'
        for number in range(CLIENTS):
            run("truncate", "--size", SIZE * MIB, disk / f"{number}.img")
            text += (f'[[shards.archive.volumes]]\nname = "old{number}.data"\n'
                     f'size = "{SIZE} MiB"\npaths = {{ east-0 = "{disk}/{number}.img" }}\n')
        lab.config.write_text(lab.config.read_text() + text)
        lab.tidemark("reload", "east")
        writer, reader = lab.open("east", "db000.log"), lab.open("east", "db000.data")
        for volume in [lab.open("east", f"old{number}.data") for number in range(CLIENTS)]:
            threading.Thread(target=write_all, args=(volume,), daemon=True).start()
        if not until(lambda: answered and time.monotonic() - answered[-1] > 3, 60):
            give_up("the writes neither ended nor came to wait")
        print(f"{len(answered)} of {CLIENTS * SIZE} writes to the other shard were answered")
        wrote = writer.write(os.urandom(128 << 10), within=PATIENCE)
        read = reader.read(0, 128 << 10, within=5) is not None
    finally:
        run("umount", "--lazy", disk, check=False)
finish(wrote and read, f"{2 - wrote - read} of 2 requests to a sound shard had no answer "
                       f"after {PATIENCE} s")
