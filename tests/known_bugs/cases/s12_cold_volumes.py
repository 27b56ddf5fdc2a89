# S12: a backlog drains slowly from cold volumes.
# Takes about 95 s.
"""P2: a host catches up after an outage of 20 s, though its volumes are cold and a read takes 1 ms.

It writes 6 MB/s in scattered pages, and the link carries 300 MB/s.
With `--control` the volumes are on the usual disk.
"""
import subprocess
import sys
import time
from contextlib import ExitStack

from load_rig import Rig, finish
from slow_reads import SlowDisk

with Rig("cold-volumes", hosts=1, databases=7, split=False, standby_nodes=1, volume_size="512MiB",
         bandwidth="300MB/s", no_start=True) as r:
    volumes = r.dir / "data/east-0/shards/mbx000/volumes"
    with ExitStack() as disks:
        if "--control" not in sys.argv:
            disks.enter_context(SlowDisk(r.scratch, volumes, 1))
        writer = None
        try:
            r.lab("start", "all")
            r.lab("wait")
            uris = r.exports("east", r"\.data").read_text().split()[1::2]
            writer = subprocess.Popen(
                ["fio", "--thread", "--ioengine=nbd", "--rw=randwrite", "--bs=4k", "--iodepth=8",
                 "--rate_iops=200", "--refill_buffers", "--time_based", "--runtime=120",
                 *(word for uri in uris for word in ("--name=pages", f"--uri={uri}"))],
                stdout=subprocess.DEVNULL)
            time.sleep(3)
            r.lab("link", "down")
            time.sleep(20)
            r.lab("link", "up")
            took, lag = r.calm(60), r.sample().lag
            assert writer.poll() is None, "fio ended early"
        finally:
            if writer:
                writer.kill()
            r.lab("kill", "all")
    finish(lag < 1, f"lag {lag:.1f} s, {min(took, 60)} s after the outage")
