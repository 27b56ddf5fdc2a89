"""The history across changes of the group: it ends only by order, and shows only the past."""

import os
from pathlib import Path

import nbd
import pytest

from drills import connect, next_point, start_drill, write_and_replicate
from harness import Lab, wait_until
from disks.test_disks import wait_for_problem

HISTORY = ["history.window=4min", "history.interval=500ms"]
MIB = 1 << 20
TRIMMED = 512 * MIB


@pytest.mark.parametrize("restores", [False, True])
def test_a_later_and_smaller_volume_of_the_same_name_is_not_the_past(lab: Lab,
                                                                     restores: bool) -> None:
    lab.up(set=HISTORY)
    plain = lab.config.read_text()

    def configure(size: int) -> None:
        entry = f'\n[[shards.mbx000.volumes]]\nname = "tenant"\nsize = {size}\n'
        lab.config.write_text(plain + (entry if size else ""))
        lab.tidemark("reload", site="east", yes=True)
        wait_until(lambda: "not protected" not in str(lab.status("west")["problems"]), "the copy")
        lab.wait_until_replicated()

    configure(64 * MIB)
    write_and_replicate(lab, b"then")
    write_and_replicate(lab, b"mail", volume="tenant")
    before = next_point(lab)
    write_and_replicate(lab, b"late")
    write_and_replicate(lab, b"late", 48 * MIB, volume="tenant")
    next_point(lab)
    configure(0)
    configure(16 * MIB)
    if restores:  # The source then no longer knows when its volumes came.
        lab.stop("east-0")
        lab.wipe("east-0")
        lab.start("east-0")
        wait_for_problem(lab, "east", "old or empty")
        lab.tidemark("restore", site="east", yes=True)
        lab.wait_for_status("east", serving=True)
        write_and_replicate(lab, b"anew")

    drill = start_drill(lab, at=before)
    assert connect(drill["db000.data"]).pread(4, 0) == b"then"
    assert "tenant" not in drill
    with pytest.raises(nbd.Error):
        connect(drill["db000.data"].replace("db000.data", "tenant"))
    assert "will be withheld: tenant." in lab.promote(at=before).stdout
    assert lab.connect("west", "db000.data").pread(4, 0) == b"then"
    assert "tenant" in str(lab.status("west")["problems"])


def test_a_point_outlasts_a_switchover_and_can_be_promoted_after_the_way_back(lab: Lab) -> None:
    lab.up(set=HISTORY)
    write_and_replicate(lab, b"then")
    point = next_point(lab)
    lab.tidemark("switchover", site="west", yes=True)
    lab.connect("west", "db000.data").pwrite(b"west", 0)
    lab.wait_until_replicated("east")
    drill = wait_until(lambda: start_drill(lab, at=point), "a drill at the new source")
    assert connect(drill["db000.data"]).pread(4, 0) == b"then"
    lab.tidemark("switchover", site="east", yes=True)
    write_and_replicate(lab, b"east", 4096)
    lab.promote(at=point)
    assert lab.connect("west", "db000.data").pread(8192, 0) == b"then".ljust(8192, b"\0")


def test_a_promoted_site_does_not_finish_saving_for_the_history(lab: Lab) -> None:
    """Not while clients wait for that. A disk that is fast enough keeps its points."""
    lab.up(hosts=1, databases=1, standby_nodes=1, disks="ext4", disk_size="2GiB",
           volume_size=TRIMMED, journal_size="8MiB", set=HISTORY)
    mail = os.urandom(MIB)
    volume = lab.connect("east", "db000.data")
    for at in range(TRIMMED // MIB):
        volume.pwrite(mail, at * MIB)
    next_point(lab)
    with open(lab.volume_file("west-0", "mbx000", "db000.data"), "rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    counters = Path(f"/proc/{lab.members()['west-0']['pid']}/io")

    def count(what: str) -> int:
        return int(counters.read_text().split(f"{what}:")[1].split()[0])

    read, written = count("read_bytes"), count("wchar")
    lab.slow("west-0", disk="50ms")
    volume.trim(TRIMMED, 0)
    wait_until(lambda: count("read_bytes") > read + MIB, "the standby to save old content")
    lab.kill("east")
    lab.promote()
    log = lab.connect("west", "db000.log")
    for _ in range(12):  # More than the journal holds.
        log.pwrite(mail, 0)
    assert count("wchar") < written + TRIMMED, "all the old content was saved"
    lab.slow("west-0")
    wait_for_problem(lab, "west", "clients come first, so the points of db000 have ended")


def test_the_past_of_a_grown_volume_has_nothing_beyond_its_size_then(lab: Lab) -> None:
    lab.up(hosts=1, volume_size="32MiB", set=HISTORY)
    write_and_replicate(lab, b"then")
    before = next_point(lab)
    entry = 'name = "db000.data"\nsize = '
    head, tail = lab.config.read_text().split(entry)
    lab.config.write_text(f'{head}{entry}"64MiB"\n{tail.partition(os.linesep)[2]}')
    lab.tidemark("reload", site="east")
    write_and_replicate(lab, b"late", 48 * MIB)
    assert connect(start_drill(lab, at=before)["db000.data"]).get_size() == 32 * MIB
    lab.promote(at=before)
    volume = lab.connect("west", "db000.data")
    assert volume.pread(4, 0) == b"then" and volume.pread(4, 48 * MIB) == bytes(4)


def test_a_drill_of_the_past_shows_the_size_of_that_time_after_a_restore(lab: Lab) -> None:
    lab.up(volume_size="4MiB", set=HISTORY)
    write_and_replicate(lab, b"then")
    before = next_point(lab)
    entry = 'name = "db000.data"\nsize = '
    lab.config.write_text(lab.config.read_text().replace(f'{entry}"4MiB"', f'{entry}"8MiB"'))
    lab.tidemark("reload", site="east")
    write_and_replicate(lab, b"late", 6 * MIB)
    lab.wait_until_on_every_copy()
    lab.stop("east-0")
    lab.wipe("east-0")
    lab.start("east-0")
    wait_for_problem(lab, "east", "old or empty")
    lab.tidemark("restore", site="east", yes=True)
    write_and_replicate(lab, b"last")
    assert connect(start_drill(lab, at=before)["db000.data"]).get_size() == 4 * MIB
