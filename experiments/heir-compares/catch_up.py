"""How long a shard holds the image back when it must compare trees, and when it has a list.

usage: PYTHONPATH=tests python3 catch_up.py GIB WRITES compare|list|handover

One host takes WRITES scattered pages with the link down, and is killed. `list` starts it again.
`compare` first removes its list of changes, which leaves it as an heir without one would be.
`handover` leaves it dead. Every page of checksums is in use, and the nodes cache no file.
At 768 GiB it had taken over 15 GB of disk when it was stopped.
"""

import json
import os
import sys
import time

from harness import Lab, run, wait_until

gib, writes, mode = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]


def fio(*options: str) -> None:
    run("fio", "--name=x", "--ioengine=nbd", f"--uri={lab.exports('east')['db000.data']}",
        "--bs=4k", "--iodepth=32", "--refill_buffers", "--buffer_compress_percentage=50", *options)


def forget_files() -> None:
    for path in lab.dir.glob("data/*st-?/shards/**/*"):
        if path.is_file():
            with open(path, "rb") as file:
                os.fdatasync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def is_comparing() -> bool:
    said = lab.tidemark("status", site="east", json=True, details=True, local=True).stdout
    return any("compared" in shard and shard["compared"] is not None
               for node in json.loads(said)["nodes"].values() for shard in node["shards"])


lab = Lab()
try:
    copies = 2 if mode == "handover" else 1
    lab.up(hosts=3 if copies == 2 else 1, standby_nodes=1, databases=3 if copies == 2 else 1,
           volume_size=f"{gib}GiB", disks="xfs",
           set=[f"replication.source_copies={copies}", "storage.spool_size=0"])
    fio("--rw=write:2044k", f"--number_ios={gib * 512}")
    lab.wait_until_replicated(timeout=600)
    time.sleep(10)
    lab.isolate_source()
    fio("--rw=randwrite", f"--number_ios={writes}", "--norandommap")
    time.sleep(3)
    lab.kill("east-0")
    if mode == "compare":
        run("rm", "-r", lab.dir / "data/east-0/shards/mbx000/backlog")
    if mode != "handover":
        lab.start("east-0")
        lab.tidemark("confirm", site="east", yes=True, check=False)
    wait_until(lambda: lab.status("east")["serving"], "mail")
    forget_files()
    lab.link("up")
    began = compared = time.monotonic()
    while (lab.status("west")["lag_seconds"] or 1e9) > 5 and time.monotonic() - began < 500:
        if is_comparing():
            compared = time.monotonic()
        time.sleep(0.3)
    print(f"{mode}, {gib} GiB, {writes} pages: compared for {compared - began:.1f} s, "
          f"caught up after {time.monotonic() - began:.1f} s")
finally:
    lab.close()
