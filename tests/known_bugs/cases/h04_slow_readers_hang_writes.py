# H4: three slow readers hang large writes to a node's other volumes.
# Takes about 55 s.
"""Three backup clients ask for the largest read that the node advertises, and take the replies at
256 KiB/s. An engine's write of 128 KiB to another volume must be answered within 45 s, which is
well past the 30 s of docs/nbd.md. With `--control` the clients read at full speed.
"""
import os
import socket
import struct
import threading
import time
from urllib.parse import unquote

from rig import FAULT, MIB, Lab, finish

PATIENCE = 45


def back_up(path: str, name: bytes, length: int) -> None:
    with socket.socket(socket.AF_UNIX) as peer:
        try:
            peer.connect(path)
            peer.recv(18, socket.MSG_WAITALL)
            peer.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
            peer.recv(10, socket.MSG_WAITALL)
            peer.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 1, 0, length))
            while peer.recv(64 << 10):
                time.sleep(0.25 * FAULT)
        except OSError:
            pass


with Lab() as lab:
    engine = lab.open("east", "db000.log")
    largest = engine.handle.get_block_size(2) or 32 * MIB
    path = unquote(lab.uri("east", "db000.data").split("socket=")[1])
    for _ in range(3):
        threading.Thread(target=back_up, args=(path, b"db000.data", largest), daemon=True).start()
    time.sleep(1)
    began = time.monotonic()
    wrote = engine.write(os.urandom(128 << 10), within=PATIENCE)
    waited = time.monotonic() - began
finish(wrote, f"a write waited {'' if wrote else 'over '}{waited:.1f} s behind three readers")
