# S15: one unreadable superblock slot keeps its shard down.
# Takes about 40 s.
"""One sector of a source node's disk has become unreadable while the node was stopped.

It lies in the second of the two superblock slots, and the first is sound. docs/formats/store.md
says that the other slot is then used. The node must serve. Needs nbdkit and nbdfuse.
"""
import fcntl
import os
import struct
import subprocess

from rig import BIN, BLOCK, FAULT, Lab, finish, give_up, run, until

MAIL, SECOND_SLOT, FIBMAP = os.urandom(BLOCK), 256 << 10, 1

# Reads of one sector fail until it is written, as on a disk that then remaps it.
READ = """if [ -e {mark} ] && [ $4 -le {at} ] && [ $(($4 + $3)) -gt {at} ]
then echo EIO >&2; exit 1; fi
dd if={image} skip=$4 count=$3 iflag=skip_bytes,count_bytes bs=1M status=none"""
WRITE = """if [ $4 -le {at} ] && [ $(($4 + $3)) -gt {at} ]; then rm -f {mark}; fi
dd of={image} seek=$4 oflag=seek_bytes conv=notrunc bs=1M status=none"""

with Lab(power_cuts="east-0") as lab:
    lab.open("east", "db000.log").save(MAIL)
    lab.settle()
    lab.lab("stop", "east-0")
    run("sync", "--file-system", lab.disk("east-0"))
    with next(lab.disk("east-0").rglob("mbx000/superblock")).open("rb") as file:
        found = fcntl.ioctl(file, FIBMAP, struct.pack("I", SECOND_SLOT // BLOCK))
    image = lab.scratch / "copy"
    run("cp", "--sparse=always", lab.image, image)
    run("umount", lab.disk("east-0"))
    folder, mark = lab.scratch / "fuse", lab.scratch / "is-bad"
    folder.mkdir()
    if FAULT:
        mark.touch()
    terms = {"image": image, "mark": mark, "at": struct.unpack("I", found)[0] * BLOCK}
    server = subprocess.Popen(
        ["nbdfuse", str(folder / "raw"), "--command", "nbdkit", "-s", "--exit-with-parent", "eval",
         f"get_size=echo {lab.image.stat().st_size}", "pread=" + READ.format(**terms),
         "pwrite=" + WRITE.format(**terms), "flush=exit 0", "thread_model=echo parallel"],
        stderr=subprocess.DEVNULL)
    try:
        if not until((folder / "raw").exists, 10):
            give_up("nbdfuse failed")
        run("mount", "-o", "loop", folder / "raw", lab.disk("east-0"))
        lab.lab("start", "east-0")
        opened = lab.try_open("east", "db000.log", 30)
        serves = bool(opened and opened.read() == MAIL)
        print("problems:", lab.status("east")["problems"][:2])
    finally:
        run(BIN / "tidemark-lab", "kill", "--dir", lab.dir, "east-0", check=False)
        run("umount", lab.disk("east-0"), check=False)
        run("umount", "--lazy", folder, check=False)
        server.terminate()
        server.wait()
finish(serves, f"{int(not serves)} of 1 shards stayed down with one sound superblock slot")
