"""How fast a standby takes a backlog. Needs root and fio; TIDEMARK_BIN chooses the build.

  apply    Scattered 8 KiB pages, onto a full, cold, fragmented volume on a disk that takes 5 ms.
  stream   Large writes of noise, over 10 Gbit/s. Use TMPDIR=/dev/shm.
"""

import argparse
import time

from drain import Lab, evict, fio, run, shard, wait_until

PAGE = 8192


def staged(lab: Lab) -> int:
    return int(shard(lab, "west")["staged_bytes"])


def shipped(lab: Lab) -> int:
    return int(shard(lab, "east")["shipped_bytes"])


def write(lab: Lab, size: int, **options: object) -> None:
    fio(ioengine="nbd", uri=lab.exports("east")["db000.data"], rw="randwrite", size=size,
        iodepth=32, refill_buffers=1, **options)


def apply(lab: Lab, size: int, has_history: bool) -> None:
    lab.up(hosts=1, databases=1, standby_nodes=1, disks="ext4", volume_size=4 * size,
           journal_size="64MiB", set=["history.window=1h"] * has_history)
    write(lab, 4 * size, bs="64k")
    lab.wait_until_replicated(timeout=600)
    wait_until(lambda: staged(lab) == 0, "staging to drain", 600)
    lab.link("down")
    write(lab, 4 * size, bs=PAGE, io_size=size, randseed=5)
    evict(lab.dir / "data" / "west-0")
    lab.slow("west-0", disk="5ms")
    before = shipped(lab)
    lab.link("up")
    wait_until(lambda: shipped(lab) > before, "the first batch")
    began = time.monotonic()
    lab.wait_until_replicated(timeout=600)
    left, committed = staged(lab), time.monotonic()
    wait_until(lambda: staged(lab) == 0, "staging to drain", 600)
    run("sync", lab.volume_file("west-0", "mbx000", "db000.data"))
    ended = time.monotonic()
    print(f"committed after {committed - began:.1f} s with {left / 1e6:.0f} MB staged; in the "
          f"volume after {ended - began:.1f} s: {size / PAGE / (ended - began):.0f} pages/s")
    lab.slow("west-0")


def stream(lab: Lab, size: int) -> None:
    lab.up(hosts=1, databases=1, standby_nodes=1, volume_size=size, journal_size="256MiB",
           bandwidth="1250MB/s")
    lab.link("down")
    write(lab, size, bs="256k")
    before = shipped(lab)
    lab.link("up")

    def reach(share: float) -> tuple[int, float]:
        wait_until(lambda: shipped(lab) > before + share * size, "the backlog to drain", 600)
        return shipped(lab), time.monotonic()

    (first, began), (last, ended) = reach(0.2), reach(0.85)
    print(f"{(last - first) / (ended - began) / 1e6:.0f} MB/s")
    lab.wait_until_replicated(timeout=600)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("row", choices=["apply", "stream"])
    parser.add_argument("--mebibytes", type=int, help="of the backlog")
    parser.add_argument("--history", action="store_true")
    options = parser.parse_args()
    lab = Lab()
    try:
        if options.row == "apply":
            apply(lab, (options.mebibytes or 400) << 20, options.history)
        else:
            stream(lab, (options.mebibytes or 3000) << 20)
        files = [lab.volume_file(node, "mbx000", "db000.data") for node in ("east-0", "west-0")]
        wait_until(lambda: run("cmp", *files, check=False).returncode == 0, "equal volumes")
        print("the two volumes are equal")
    finally:
        lab.close()


if __name__ == "__main__":
    main()
