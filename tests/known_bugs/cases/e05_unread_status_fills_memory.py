# E5: a caller that reads no answers grows a node without bound.
# Takes about 20 s.
"""A caller with a source node's certificate, which may only read a standby node's status, asks for
it again and again and reads no answer. The node may stop reading or hang up, but must not grow by
256 MiB. The frames follow docs/formats/channel.md. With `--control` the caller reads the answers.
"""
import json
import os
import socket
import ssl
import struct
import time
from pathlib import Path

from rig import FAULT, Lab, finish, give_up

FRAME, MESSAGE, HELLO, BATCH, MOST_MIB = struct.Struct("<BQII"), 1, 2, 1000, 256


def resident_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20


with Lab() as lab:
    node, tls = json.loads(lab.lab("ps", "--json"))["west-0"], lab.dir / "tls"
    context = ssl.create_default_context(cafile=tls / "ca.crt")
    context.check_hostname = False
    context.load_cert_chain(tls / "east-2.crt", tls / "east-2.key")
    peer = context.wrap_socket(socket.create_connection((node["address"], node["port"]), 10))
    stream, asked = peer.makefile("rb"), 0

    def ask(count: int, reads: bool) -> None:
        global asked
        peer.sendall(b"".join(FRAME.pack(MESSAGE, asked + k, 0, 0) for k in range(count)))
        asked += count
        while reads and count:
            kind, _, head, body = FRAME.unpack(stream.read(FRAME.size))
            stream.read(head + body)
            count -= kind == MESSAGE

    try:
        hello = b"\x0a\x05admin\x11" + os.urandom(8) + b"\x28\x80\x80\x80\x80\x80\x01"
        peer.sendall(b"TMCH\x01\0\0\0" + FRAME.pack(HELLO, 0, len(hello), 0) + hello)
        stream.read(8)
        ask(1, reads=True)
    except (OSError, struct.error):
        give_up("the node did not answer a first question")
    before, grown, deadline = resident_mib(node["pid"]), 0, time.monotonic() + 40
    try:
        while grown < MOST_MIB and time.monotonic() < deadline:
            ask(BATCH, reads=not FAULT)
            grown = resident_mib(node["pid"]) - before
    except (OSError, struct.error):
        grown = resident_mib(node["pid"]) - before
finish(grown < MOST_MIB, f"the node grew by {grown} MiB over {asked} questions")
