# H3: the growth of a device holds all of its shard's writes.
# Takes about 60 s.
"""An adopted device is enlarged, and its volume grown with `reload`, under a load of 7 MB/s.

The device cannot zero a range by itself, as is usual for SATA disks and RAID sets, and it writes
20 MB/s. The host's other volumes lie on a fast disk. Their writes must not wait for the new part
to be zeroed. Needs nbdkit and nbdfuse.
"""
import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

from rig import FAULT, MIB, Lab, finish, give_up, run, until

BEFORE, AFTER = 16 * MIB, 2048 * MIB
LOOP_SET_STATUS64, LOOP_GET_STATUS64, SIZE_LIMIT_AT = 0x4C04, 0x4C05, 32


def enlarge(device: str) -> None:
    with open(device, "rb") as file:
        status = bytearray(232)
        fcntl.ioctl(file, LOOP_GET_STATUS64, status)
        struct.pack_into("Q", status, SIZE_LIMIT_AT, AFTER)
        fcntl.ioctl(file, LOOP_SET_STATUS64, status)


def longest_write(lab: Lab, link: Path) -> float:
    plain = lab.config.read_text()

    def configure(size: int) -> None:
        lab.config.write_text(f'{plain}\n[[shards.mbx000.volumes]]\nname = "archive"\n'
                              f'size = {size}\npaths = {{ east-0 = "{link}" }}\n')
        lab.tidemark("reload", "east", "--yes", check=size == BEFORE)

    configure(BEFORE)
    lab.settle()
    other = lab.open("east", "db000.log")
    if FAULT:
        enlarge(str(link.resolve()))
        configure(AFTER)
    longest, began = 0.0, time.monotonic()
    for step in range(330):
        sent = time.monotonic()
        is_answered = other.write(os.urandom(MIB), step % 16 * MIB, within=30)
        longest = max(longest, time.monotonic() - sent)
        if not is_answered:
            print(f"a write was not answered, {sent - began:.0f} s after the reload")
            print("problems:", lab.status("east")["problems"])
            break
        time.sleep(max(0, began + step * 0.15 - time.monotonic()))
    return longest


with Lab() as lab:
    folder, link, device = lab.scratch / "fuse", lab.scratch / "device", ""
    folder.mkdir()
    # Only zeroes are ever written to it, so it need not store anything.
    server = subprocess.Popen(
        ["nbdfuse", str(folder / "raw"), "--command", "nbdkit", "-s", "--exit-with-parent",
         "--filter=rate", "--filter=nozero", "eval", f"get_size=echo {AFTER}",
         "pread=head -c $3 /dev/zero", "pwrite=cat >/dev/null", "flush=exit 0",
         "rate=160M"], stderr=subprocess.DEVNULL)  # In bits a second.
    try:
        if not until((folder / "raw").exists, 10):
            give_up("nbdfuse failed")
        device = run("losetup", "--find", "--show", "--sizelimit", BEFORE,
                     folder / "raw").stdout.strip()
        link.symlink_to(device)
        wait = longest_write(lab, link)
    finally:
        server.kill()
        run("umount", "--force", "--lazy", folder, check=False)
        server.wait()
        run("losetup", "--detach", device, check=False)
finish(wait < 10, f"the longest write to another volume took {wait:.1f} s")
