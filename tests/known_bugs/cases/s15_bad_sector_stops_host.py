# S15: one unreadable sector of a volume keeps its shard down.
# Takes about 70 s.
"""One sector of an adopted device at the source cannot be read, and a client writes that sector.

A write mends such a sector, on this device as on a real one. After it, and a restart of the node,
the host's other volume must serve, and the other hosts' writes must go on crossing.
"""
import os
import socket
import struct
import subprocess
import threading
import time

from rig import BIN, BLOCK, FAULT, MIB, Lab, finish, give_up, run, until

SIZE, AT, MAIL = 256 * MIB, 40 * MIB, os.urandom(BLOCK)
content = bytearray(SIZE)
bad: set[int] = set()


def serve_the_device(listener: socket.socket) -> None:
    peer = listener.accept()[0]
    peer.sendall(b"NBDMAGIC" + struct.pack(">QQI", 0x420281861253, SIZE, 5) + bytes(124))
    stream = peer.makefile("rb")
    while len(header := stream.read(28)) == 28:
        kind, cookie, at, length = struct.unpack(">6xHQQI", header)
        hit = {sector for sector in bad if at <= sector < at + length}
        if kind == 2:
            return
        if kind == 1:
            content[at:at + length] = stream.read(length)
            bad.difference_update(hit)
        data = content[at:at + length] if kind == 0 and not hit else b""
        peer.sendall(struct.pack(">IIQ", 0x67446698, 5 * (kind == 0 and bool(hit)), cookie) + data)


class OnDevice(Lab):
    device, fuse = "", None

    def lab(self, verb: str, *words: str) -> str:
        said = super().lab(verb, *words)
        if verb == "up":
            listener, self.backing = socket.socket(socket.AF_UNIX), self.scratch / "fuse" / "disk"
            listener.bind(str(self.scratch / "socket"))
            listener.listen()
            threading.Thread(target=serve_the_device, args=(listener,), daemon=True).start()
            self.backing.parent.mkdir()
            self.fuse = subprocess.Popen(
                ["nbdfuse", self.backing, "--unix", self.scratch / "socket"],
                stderr=subprocess.DEVNULL)
            if not until(self.backing.exists, 10):
                give_up("nbdfuse did not start")
            self.device = run("losetup", "-f", "--show", "--direct-io=on",
                              self.backing).stdout.strip()
            (self.scratch / "device").symlink_to(self.device)
            entry = 'name = "db000.data"\n'
            paths = f'paths = {{ east-0 = "{self.scratch / "device"}" }}\n'
            self.config.write_text(self.config.read_text().replace(entry, entry + paths))
        return said

    def __exit__(self, *_: object) -> None:
        run(BIN / "tidemark-lab", "down", "--dir", self.dir, check=False)
        if self.device:
            run("losetup", "-d", self.device, check=False)
        if self.fuse:
            until(lambda: not run("umount", self.backing.parent, check=False).returncode, 5)
            self.fuse.kill()
            self.fuse.wait()
        super().__exit__()


with OnDevice() as lab:
    volume = lab.open("east", "db000.data")
    volume.save(MAIL, AT)
    lab.open("east", "db000.log").save(MAIL)
    lab.settle()
    run("blockdev", "--flushbufs", (lab.scratch / "device").resolve())
    if FAULT:
        bad.add(AT)
    print("the write of 512 bytes was confirmed:", volume.write(os.urandom(512), AT))
    time.sleep(4)
    print("the host's other volume serves:", lab.read("east", "db000.log") == MAIL)
    lab.lab("stop", "east-0")
    run(BIN / "tidemark-lab", "start", "--dir", lab.dir, "east-0", check=False)
    time.sleep(4)
    serves = lab.read("east", "db000.log") == MAIL
    lab.open("east", "db001.data").save(MAIL)
    crosses = lab.has_replicated(within=32)
finish(serves and crosses, f"after a restart the other volume serves: {serves}; "
                           f"another host's write crosses in 32 s: {crosses}")
