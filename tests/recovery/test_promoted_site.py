"""A promoted site keeps snapshots and backups, with no other site in sight."""

import random

from drills import connect, write_and_replicate
from harness import Lab, run, wait_until
from recovery.test_backup import VOLUME, back_up, exports_of
from steps import LOCAL_COPIES, await_volume, small_lab

LENGTH = 1 << 20


def write(lab: Lab, seed: int) -> bytes:
    content = random.Random(seed).randbytes(LENGTH)
    await_volume(lab, "west", VOLUME).pwrite(content, 0)
    return content


def read(lab: Lab) -> bytes:
    return bytes(await_volume(lab, "west", VOLUME).pread(LENGTH, 0))


def keep(lab: Lab, name: str, content: bytes) -> None:
    """A snapshot is of the committed cut, which is a moment behind the last write."""
    def has_it() -> bool:
        lab.tidemark("snapshot", "delete", name, site="west", check=False)
        lab.tidemark("snapshot", "create", name, site="west")
        return bytes(connect(exports_of(lab, name)[VOLUME]).pread(LENGTH, 0)) == content
    wait_until(has_it, "a snapshot with the last write")


def test_its_backups_go_on_from_the_standbys_and_restore(lab: Lab) -> None:
    small_lab(lab, standby_nodes=3, set=LOCAL_COPIES)
    write_and_replicate(lab, b"old" * LENGTH)
    back_up(lab)
    lab.kill("east")
    lab.promote()
    written = write(lab, 1)
    keep(lab, "monday", written)
    backup = back_up(lab)
    assert backup.name.endswith("-incremental")
    run("qemu-img", "compare", "-F", "raw", backup / f"{VOLUME}.qcow2", lab.exports("west")[VOLUME])
    write(lab, 2)
    lab.tidemark("restore-backup", backup, site="west", yes=True)
    has_it = read(lab) == written
    assert has_it


def test_it_rolls_back_to_its_own_snapshots_also_after_the_rejoin(lab: Lab) -> None:
    small_lab(lab, standby_nodes=3, set=LOCAL_COPIES)
    write_and_replicate(lab, b"old" * LENGTH)
    lab.kill("east")
    lab.promote()
    contents = [write(lab, 1)]
    keep(lab, "monday", contents[0])
    contents.append(write(lab, 2))
    keep(lab, "tuesday", contents[1])
    write(lab, 3)
    lab.tidemark("rollback", "db000", site="west", to="monday", yes=True)
    assert contents.index(read(lab)) == 0

    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    wait_until(lambda: lab.tidemark("rejoin", site="east", yes=True), "the rejoin")
    lab.wait_until_replicated("east")
    lab.tidemark("rollback", "db000", site="west", to="tuesday", yes=True)
    assert contents.index(read(lab)) == 1
