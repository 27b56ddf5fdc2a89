"""`salvage` exits 0 only if its folder holds the writes of this group, promotion and disk."""

import fcntl
import os
from pathlib import Path

import nbd

from harness import Lab, wait_until


def lose(lab: Lab, mail: bytes) -> None:
    lab.connect("east", "db000.log").pwrite(mail, 0, nbd.CMD_FLAG_FUA)


def cut_off(lab: Lab) -> None:
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    lab.wait_until_replicated()
    lab.isolate_source()


def depose(lab: Lab) -> None:
    lab.kill("east-0")
    lab.promote()
    lab.link("up")
    lab.start("east-0")
    lab.wait_for_status("east", state="fenced")


def salvaged(out: Path, folder: str = "mbx000") -> bytes:
    return (out / "east-epoch-1" / folder / "db000.log.changes").read_bytes()


def test_another_groups_folder_is_refused_and_left_alone(make_lab):
    first, second = make_lab("first"), make_lab("second")
    for lab, mail in (first, b"first"), (second, b"second"):
        cut_off(lab)
        lose(lab, mail)
        depose(lab)
    first.tidemark("salvage", site="east", out=first.scratch)
    refused = second.tidemark("salvage", site="east", out=first.scratch, check=False)
    assert refused.returncode == 1 and "another group" in refused.stderr
    assert salvaged(first.scratch).startswith(b"first")


def test_a_folder_counts_only_for_one_run_and_for_the_disk_that_it_came_from(lab):
    cut_off(lab)
    lose(lab, b"mail")
    depose(lab)
    lab.tidemark("salvage", site="east", out=lab.scratch)
    assert "mbx000" not in lab.tidemark("salvage", site="east", out=lab.scratch).stdout

    root = lab.scratch / "east-epoch-1"
    other_run = os.open(root, os.O_RDONLY)
    fcntl.flock(other_run, fcntl.LOCK_EX)
    refused = lab.tidemark("salvage", site="east", out=lab.scratch, check=False)
    os.close(other_run)
    assert refused.returncode == 1 and "another salvage" in refused.stderr

    (root / "mbx000" / "origin").write_text("journal of another disk\n")
    (root / "mbx000" / "db000.log.changes").write_bytes(b"older")
    lab.tidemark("salvage", site="east", out=lab.scratch)
    assert salvaged(lab.scratch).startswith(b"mail")
    assert salvaged(lab.scratch, "mbx000.earlier-1") == b"older"

    lab.kill("east-0")
    assert lab.tidemark("salvage", site="east", out=lab.scratch, check=False).returncode == 1


def test_the_local_copy_gives_the_writes_of_a_disk_that_is_gone(lab: Lab) -> None:
    lab.up(hosts=2, standby_nodes=1, volume_size="16MiB", set="replication.source_copies=2")
    lab.wait_until_replicated()
    lab.isolate_source()
    lose(lab, b"mail")
    copy = lab.dir / "data/east-1/shards/mbx000/volumes/db000.log"
    wait_until(lambda: copy.read_bytes().startswith(b"mail"), "the write in the local copy")
    lab.wipe("east-0")
    lab.promote()
    lab.link("up")
    lab.start("east-0")

    def is_read_from_the_copy() -> bool:
        done = lab.tidemark("salvage", site="east", out=lab.scratch, check=False)
        assert done.returncode == 1
        return "SHARD.local-copy" in done.stdout
    wait_until(is_read_from_the_copy, "a salvage of the local copy")
    assert salvaged(lab.scratch, "mbx000.local-copy").startswith(b"mail")
