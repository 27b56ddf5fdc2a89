"""How fast a backlog of scattered pages drains from a cold disk that takes 1.5 ms a read.

It counts from the first byte on the link until the standby has committed all. Beside that stands
what fio gets from the two disks. Needs root and fio; TIDEMARK_BIN chooses the build.
"""

import argparse
import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests"))

from harness.lab import Lab  # noqa: E402
from harness.programs import run, wait_until  # noqa: E402


def fio(**options: object) -> dict:
    words = [f"--{name}={value}" for name, value in options.items()]
    report = run("fio", "--name=job", "--output-format=json", *words).stdout
    job = json.loads(report[report.index("{"):])["jobs"][0]
    return job["read" if "read" in str(options["rw"]) else "write"]


def rate_disk(folder: Path, *loads: tuple[str, str, int]) -> None:
    for how, size, depth in loads:
        done = fio(filename=folder / "fio", size="512m", rw=how, bs=size, iodepth=depth, direct=1,
                   ioengine="libaio", runtime=1, time_based=1, overwrite=1)
        print(f"{folder.name}: fio {how} {size} x {depth}: {done['iops']:.0f}/s, "
              f"{done['bw_bytes'] / 1e6:.0f} MB/s")
    (folder / "fio").unlink()


def evict(folder: Path) -> None:
    run("sync", "-f", folder)
    for path in folder.glob("shards/*/*/*"):
        if path.is_file():
            with open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def shard(lab: Lab, site: str) -> dict:
    status = json.loads(lab.tidemark("status", site=site, json=True, local=True,
                                     details=True).stdout)
    return status["nodes"][f"{site}-0"]["shards"][0]


def drain(lab: Lab, shows_timeline: bool) -> None:
    owed = int(shard(lab, "east")["backlog_bytes"])
    shipped = shard(lab, "east")["shipped_bytes"]
    mended = time.monotonic()
    lab.link("up")
    while shard(lab, "east")["shipped_bytes"] == shipped:
        pass
    began = time.monotonic()
    while True:
        asked = time.monotonic()
        lag = lab.status("west")["lag_seconds"]
        if shows_timeline:
            east, west = shard(lab, "east"), shard(lab, "west")
            print(f"{asked - began:5.2f} s: {int(east['backlog_bytes']) / 1e6:4.0f} MB left, "
                  f"{int(west['staged_bytes']) / 1e6:4.0f} staged, lag {lag:.1f}")
        if lag < asked - mended:
            break
        time.sleep(0.1)
    took = asked - began
    print(f"{owed / 1e6:.0f} MB drained in {took:.2f} s: {owed / took / 1e6:.0f} MB/s")
    wait_until(lambda: int(shard(lab, "west")["staged_bytes"]) == 0, "staging to drain", 600)
    print(f"in the standby's volume after {time.monotonic() - began:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=1200)
    parser.add_argument("--page", default="4k")
    parser.add_argument("--standby", choices=["lab", "host", "memory"], default="lab",
                        help="its disk: as the source's, that of TMPDIR, or tmpfs")
    parser.add_argument("--spool-size", default="100GiB")
    parser.add_argument("--journal-size", default="256MiB")
    parser.add_argument("--timeline", action="store_true")
    options = parser.parse_args()
    lab = Lab()
    east, west = lab.dir / "data" / "east-0", lab.dir / "data" / "west-0"
    try:
        lab.up(hosts=1, databases=1, standby_nodes=1, disks="ext4", volume_size="4GiB",
               journal_size=options.journal_size, set=f"storage.spool_size={options.spool_size}",
               no_start=True)
        if options.standby != "lab":
            run("umount", west)
        if options.standby == "memory":
            run("mount", "-t", "tmpfs", "standby", west)
        rate_disk(west, ("write", "1m", 4), ("randwrite", options.page, 32))
        lab.start("all")
        lab.command("wait")
        lab.link("down")
        fio(ioengine="nbd", uri=lab.exports("east")["db000.data"], rw="randwrite", bs=options.page,
            iodepth=64, size="4g", io_size=options.megabytes * 10**6, refill_buffers=1)
        lab.slow("east-0", disk="1500us")
        rate_disk(east, ("read", "1m", 4), ("randread", options.page, 32))
        evict(east)
        drain(lab, options.timeline)
        lab.slow("east-0")
        run("cmp", *(lab.volume_file(node.name, "mbx000", "db000.data") for node in (east, west)))
        print("the two volumes are equal")
    finally:
        lab.close()


if __name__ == "__main__":
    main()
