"""Open bugs of bad blocks, and of copies that differ."""

import os
import time

from drills import connect, next_point, start_drill, write_and_replicate
from expected import may_show, promise, shows
from harness import Lab, wait_until
from steps import BLOCK, HISTORY, MAIL, MIB, comes_true, small_lab


@shows("N79: after promote --at, one bad block makes salvage export nothing of its shard.")
def test_one_bad_block_costs_a_salvage_only_that_block(lab: Lab) -> None:
    small_lab(lab, hosts=2, databases=4, journal_size="1MiB", set=HISTORY)
    point, mail = next_point(lab), os.urandom(3 * MIB)
    lab.isolate_source()
    lab.connect("east", "db000.log").pwrite(MAIL, 0)
    lab.connect("east", "db002.data").pwrite(mail, 0)  # Another database of that shard.
    lab.stop("east")
    with lab.volume_file("east-0", "mbx000", "db000.log").open("r+b") as file:
        file.write(b"rot!")
    lab.promote(at=point)
    lab.link("up")
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("salvage", site="east", out=lab.scratch, check=False)
    kept = lab.scratch / "east-epoch-1/mbx000/db002.data.changes"
    with promise():
        assert kept.exists() and kept.read_bytes().startswith(mail)


@may_show("K24: rot in a local copy outlasts verify.")
def test_verify_finds_rot_in_a_local_copy(lab: Lab) -> None:
    small_lab(lab, journal_size="1MiB", set="replication.source_copies=2")
    write_and_replicate(lab, 16 * MAIL)
    copy = lab.volume_file("east-1", "mbx000", "db000.data")
    wait_until(lambda: copy.read_bytes().startswith(16 * MAIL), "the local copy to have it")
    wait_until(lambda: lab.status("east")["scrub_age_seconds"] is not None, "a scrub", 120)
    time.sleep(15)  # For the local copy's first scrub, of which status says nothing.
    with copy.open("r+b") as file:
        file.seek(7 * BLOCK)  # Not the block that the store watches.
        file.write(b"rot!")
    verified = lab.tidemark("verify", site="west", from_start=True, check=False)
    with promise():
        assert verified.returncode == 2 or comes_true(lambda: b"rot!" not in copy.read_bytes(), 3)


@may_show("K25: a cut can tear a write of over a quarter of the journal.")
def test_no_cut_tears_a_large_write(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.spawn("writer", "/usr/bin/python3", "-m", "nbd", "--uri", lab.exports("east")["db000.data"],
              "--command", "for n in range(9999): h.pwrite(bytes([n % 256]) * (8 << 20), 0)")
    for _ in range(30):
        image = connect(start_drill(lab)["db000.data"])
        first, last = image.pread(1, 0), image.pread(1, 8 * MIB - 1)
        with promise():
            assert first == last
        lab.tidemark("drill", "stop", site="west", yes=True)
