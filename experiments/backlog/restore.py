"""How fast `tidemark restore` fills an empty disk over the lab's link of 300 MB/s and 35 ms.

The volumes lie under TMPDIR. Needs root and fio; TIDEMARK_BIN chooses the build.
"""

import argparse
import time

from drain import Lab, fio, run

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--megabytes", type=int, default=1500)
parser.add_argument("--compressible", type=int, default=0, help="percent of the data")
options = parser.parse_args()
lab = Lab()
try:
    lab.up(hosts=1, databases=1, standby_nodes=1, volume_size="4GiB")
    fio(ioengine="nbd", uri=lab.exports("east")["db000.data"], rw="write", bs="1m", rate="250m",
        iodepth=4, size=options.megabytes * 10**6, refill_buffers=1,
        buffer_compress_percentage=options.compressible, buffer_compress_chunk=4096)
    lab.wait_until_replicated()
    lab.wipe("east-0")
    lab.start("east-0")
    run("sync", "-f", lab.dir)
    time.sleep(6)  # The command waits that long for a node that has only just started.
    began = time.monotonic()
    done = lab.tidemark("restore", site="east", yes=True)
    took = time.monotonic() - began
    print(done.stderr, end="")
    print(f"{options.megabytes} MB in {took:.1f} s: {options.megabytes / took:.0f} MB/s")
    run("cmp", *(lab.volume_file(node, "mbx000", "db000.data") for node in ("east-0", "west-0")))
    print("the two volumes are equal")
finally:
    lab.close()
