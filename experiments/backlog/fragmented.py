"""A full volume in extents of 4 KiB, against the same in one piece: its first copy, a backlog by
reference, and the longest write while all of it is trimmed in an outage.

The volume stays in the page cache, so that only the number of its extents differs. Needs root and
fio; TIDEMARK_BIN chooses the build.
"""

import argparse
import os
import random
import time

from drain import Lab, fio, run, shard

MIB = 1 << 20
SIZE = 1024 * MIB
PAGE = 4096


def make_volume(lab: Lab, is_fragmented: bool) -> str:
    path = lab.volume_file("east-0", "mbx000", "db000.data")
    path.parent.mkdir(parents=True)
    with open(path, "wb") as file:
        if is_fragmented:
            for page in random.Random(1).sample(range(SIZE // PAGE), SIZE // PAGE):
                os.posix_fallocate(file.fileno(), page * PAGE, PAGE)
        for _ in range(SIZE // MIB):
            file.write(random.randbytes(MIB))
        file.flush()
        os.fsync(file.fileno())
    return run("filefrag", path).stdout.split()[1]


def time_crossing(lab: Lab) -> float:
    """From the first byte on the link until the standby has committed all."""
    shipped = shard(lab, "east")["shipped_bytes"]
    mended = time.monotonic()
    lab.link("up")
    while shard(lab, "east")["shipped_bytes"] == shipped:
        pass
    began = time.monotonic()
    while True:
        asked = time.monotonic()
        lag = lab.status("west")["lag_seconds"]
        if lag is not None and lag < asked - mended:
            return asked - began


def longest_write_beside_a_trim(lab: Lab) -> float:
    """The writes are four journals' worth, so the trim must be applied before they end."""
    data, log = lab.connect("east", "db000.data"), lab.connect("east", "db000.log")
    began = time.monotonic()
    data.trim(SIZE, 0)
    longest = time.monotonic() - began
    for offset in range(0, 256 * MIB, MIB):
        content = random.randbytes(MIB)
        time.sleep(0.01)
        began = time.monotonic()
        log.pwrite(content, offset)
        longest = max(longest, time.monotonic() - began)
    return longest


def measure(file_system: str, is_fragmented: bool) -> None:
    lab = Lab()
    try:
        lab.up(hosts=1, databases=1, standby_nodes=1, disks=file_system, volume_size=SIZE,
               set="storage.spool_size=0B", no_start=True)
        extents = make_volume(lab, is_fragmented)
        lab.start("all")
        began = time.monotonic()
        lab.wait_for_status("west", promotable=True, unprotected_volumes=[])
        first_copy = time.monotonic() - began
        rewrite = dict(ioengine="nbd", uri=lab.exports("east")["db000.data"], rw="write", bs="1m",
                       size="512m", rate="100m", refill_buffers=1)
        lab.link("down")
        fio(**rewrite)
        backlog = time_crossing(lab)
        lab.link("down")
        fio(**rewrite)
        longest = longest_write_beside_a_trim(lab)
        time_crossing(lab)
        verdict = lab.tidemark("verify", site="east", rate="1GB/s").stdout.splitlines()[-1]
        print(f"{file_system}, {extents} extents: first copy {first_copy:.1f} s, "
              f"512 MiB of backlog {backlog:.1f} s, "
              f"longest write beside the trim {longest:.2f} s. {verdict}")
    finally:
        lab.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file_system", choices=["ext4", "xfs"])
    chosen = parser.parse_args().file_system
    for has_many_extents in (False, True):
        measure(chosen, has_many_extents)
