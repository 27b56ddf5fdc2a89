"""A block decays on the device, while the page cache still has it sound."""

import fcntl
import os
import shutil
import struct

import pytest

from harness import Lab, run, wait_until

BLOCK = 4096
AT = 100 * BLOCK
FIBMAP = 1


@pytest.mark.parametrize("finder", ["verify", "scrub"])
def test_the_cache_does_not_hide_it(lab: Lab, finder: str) -> None:
    lab.up(hosts=1, databases=1, standby_nodes=1, volume_size="16MiB")
    path, device = lab.volume_file("west-0", "mbx000", "db000.data"), lab.scratch / "device"
    lab.stop("west-0")
    shutil.rmtree(path.parents[1])
    path.parents[1].mkdir()
    run("mkfs.ext4", "-q", "-b", BLOCK, device, "2G")
    run("mount", "-o", "loop", device, path.parents[1])
    try:
        lab.start("west-0")
        lab.connect("east", "db000.data").pwrite(mail := os.urandom(1 << 20), 0)
        lab.wait_until_replicated()
        wait_until(lambda: path.read_bytes().startswith(mail), "it to be applied")
        run("sync", "--file-system", path)
        with path.open("r+b") as file, device.open("r+b") as below:
            asked = fcntl.ioctl(file, FIBMAP, struct.pack("I", AT // BLOCK))
            place = struct.unpack("I", asked)[0] * BLOCK

            def is_sound() -> bool:
                run("sync", "--file-system", path)
                return os.pread(below.fileno(), BLOCK, place) == mail[AT:AT + BLOCK]
            assert is_sound()
            os.pwrite(below.fileno(), b"decay", place)
            if finder == "verify":
                lab.tidemark("verify", site="west", check=False)
            else:  # Damage to the last block that was written starts a pass.
                os.pwrite(file.fileno(), b"damage", len(mail) - BLOCK)
            wait_until(is_sound, "the block to be mended", 30)
    finally:
        lab.kill("west-0")
        run("umount", "--lazy", path.parents[1])
