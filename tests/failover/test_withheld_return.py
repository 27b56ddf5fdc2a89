"""A database that a promotion withheld, and whose last writes the old source has."""

import os
import shutil
import time
from contextlib import suppress

import nbd
import pytest

from harness import BIN, Lab, wait_until
from harness.programs import Finished
from steps import await_volume
from disks.test_disks import wait_for_problem

MIB = 1 << 20
SIZE = 4 * MIB
VOLUMES = "db002.data", "db002.log"
Image = dict[str, bytes]


def fill(lab: Lab) -> Image:
    image = {volume: b"same" * 1024 + os.urandom(SIZE - 4096) for volume in VOLUMES}
    for volume, content in image.items():
        lab.connect("east", volume).pwrite(content, 0)
    return image


def start(lab: Lab) -> None:
    lab.up(hosts=3, databases=3, volume_size=SIZE, journal_size="4MiB",
           set="replication.mirrors=off")


def promote_with_db002_withheld(lab: Lab) -> dict[str, Image]:
    """The west has the older image of db002, and the east, which is down, has the last. They
    agree in the first block of each volume."""
    older = fill(lab)
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    lab.isolate_source()
    last = fill(lab)
    for _ in range(2):  # Pushes the data volume's writes out of the journal.
        lab.connect("east", "db002.log").pwrite(last["db002.log"], 0)
    lab.kill("east-2")
    lab.link("up")
    wait_until(lambda: lab.status("west")["left_behind"], "east-2 to be left behind")
    lab.kill("east-0", "east-1")
    lab.promote(image="newest")
    return {"older": older, "last": last}


def start_old_source(lab: Lab) -> None:
    lab.start("east")

    def has_every_node_heard() -> bool:
        status = lab.status("east")
        return status["state"] == "fenced" and not any(
            "mbx002" in problem and "no fenced node" in problem for problem in status["problems"])
    wait_until(has_every_node_heard, "the east to be fenced")


def rejoin(lab: Lab) -> Finished:
    return lab.tidemark("rejoin", site="east", yes=True, no_wait=True, check=False)


def attached_image(lab: Lab, images: dict[str, Image]) -> str:
    """The name of the image that the west serves."""
    lab.tidemark("attach", site="west", yes=True)

    def read() -> Image:
        with suppress(nbd.Error, KeyError):
            return {volume: bytes(lab.connect("west", volume).pread(SIZE, 0)) for volume in VOLUMES}
        return {}
    served = wait_until(read, "db002")
    return next((name for name, image in images.items() if image == served), "a mix")


def test_a_carry_back_that_loses_its_source_leaves_the_older_image(lab: Lab) -> None:
    start(lab)
    images = promote_with_db002_withheld(lab)
    start_old_source(lab)
    wait_until(lambda: "carried back: db002" in lab.tidemark("rejoin", site="east",
                                                             check=False).stdout, "the plan")

    def has_crossed_in_part() -> bool:
        shard = "data/west-*/shards/mbx002"
        waiting = lab.dir.glob(f"{shard}/carried/*/0*")
        return (any(file.stat().st_size > MIB // 2 for file in waiting)
                or any(file.read_bytes() != images["older"][file.name]
                       for file in lab.dir.glob(f"{shard}/volumes/db002.data")))
    wait_until(lambda: not has_crossed_in_part(), "the older image to be in its files")
    command = lab.spawn("rejoin", BIN / "tidemark", "rejoin", f"--config={lab.config}",
                        "--site=east", "--yes", "--rate=300kB/s")
    wait_until(has_crossed_in_part, "a part to cross")
    lab.wipe("east-2")
    assert command.wait() == 1
    wait_until(lambda: lab.tidemark("restore", site="west", yes=True), "a restore")
    assert attached_image(lab, images) == "older"


def replace_the_disk_of_db002(lab: Lab) -> None:
    lab.wipe("west-0")
    lab.start("west-0")
    wait_for_problem(lab, "west", "old or empty")


def wait_for_second_copies(lab: Lab) -> None:
    def are_current() -> bool:
        status = lab.status("west")
        assert "detached or new" not in str(status["problems"]), status
        assert status["second_copy_lag_seconds"] is not None, status
        return True
    wait_until(are_current, "second copies")


def test_a_database_whose_shard_has_stopped_is_carried_back_once_that_is_restored(lab: Lab) -> None:
    start(lab)
    images = promote_with_db002_withheld(lab)
    wait_for_second_copies(lab)
    replace_the_disk_of_db002(lab)
    start_old_source(lab)
    refused = rejoin(lab)
    assert refused.returncode == 1 and "db002" in refused.stderr, refused.stderr
    assert "old or empty" in refused.stderr
    lab.tidemark("restore", site="west", yes=True)
    said = rejoin(lab)
    assert said.returncode == 0, said.stderr
    assert attached_image(lab, images) == "last"


def test_a_database_is_carried_back_to_a_site_that_has_lost_both_its_copies(lab: Lab) -> None:
    start(lab)
    images = promote_with_db002_withheld(lab)
    lab.kill("west-0", "west-1")
    for node in "west-0", "west-1":
        for folder in lab.dir.glob(f"data/{node}/shards/mbx002"):
            shutil.rmtree(folder)
    lab.start("west-0", "west-1")
    wait_for_problem(lab, "west", "old or empty")
    start_old_source(lab)
    wait_until(lambda: lab.tidemark("restore", site="west", yes=True), "a restore")
    said = rejoin(lab)
    assert said.returncode == 0, said.stderr
    assert attached_image(lab, images) == "last"


def test_a_database_that_was_attached_and_then_restored_is_not_carried_back(lab: Lab) -> None:
    start(lab)
    promote_with_db002_withheld(lab)
    lab.tidemark("attach", site="west", yes=True)
    lab.connect("west", "db002.data").pwrite(b"west", 0)
    written = time.monotonic()
    wait_for_second_copies(lab)
    wait_until(lambda: time.monotonic() - written > (
        lab.status("west")["second_copy_lag_seconds"] or float("inf")) + 1, "a cut with the write")
    replace_the_disk_of_db002(lab)
    lab.tidemark("restore", site="west", yes=True)
    start_old_source(lab)
    assert rejoin(lab).returncode == 0
    assert lab.connect("west", "db002.data").pread(4, 0) == b"west"


def test_bad_blocks_are_listed_unless_the_older_image_has_them(lab: Lab) -> None:
    start(lab)
    promote_with_db002_withheld(lab)
    start_old_source(lab)
    with lab.volume_file("east-2", "mbx002", "db002.data").open("r+b") as file:
        for offset in 0, MIB:
            file.seek(offset)
            file.write(b"rot" * 9)
    said = rejoin(lab)
    assert said.returncode == 0, said.stderr
    assert [line for line in said.stdout.splitlines() if line.startswith("  ")] == [
        f"  db002.data {MIB} 4096"]
    lab.tidemark("attach", site="west", yes=True)
    volume = lab.connect("west", "db002.data")
    assert volume.pread(4096, 0) == b"same" * 1024
    with pytest.raises(nbd.Error):
        volume.pread(4096, MIB)


def test_a_damaged_volume_does_not_replace_the_older_image(lab: Lab) -> None:
    start(lab)
    images = promote_with_db002_withheld(lab)
    start_old_source(lab)
    with lab.volume_file("east-2", "mbx002", "db002.data").open("r+b") as file:
        file.write(os.urandom(MIB))
    refused = rejoin(lab)
    assert refused.returncode == 1 and "of volume db002.data" in refused.stderr, refused.stderr
    assert attached_image(lab, images) == "older"


def test_a_backup_of_the_old_source_is_not_carried_over_later_writes(lab: Lab) -> None:
    start(lab)
    fill(lab)
    lab.command("snapshot", "east")
    images = promote_with_db002_withheld(lab)
    lab.command("roll-back", "east")
    start_old_source(lab)
    refused = rejoin(lab)
    assert refused.returncode == 1 and "east-2 is old" in refused.stderr, refused.stderr
    assert attached_image(lab, images) == "older"


def test_a_restore_calls_no_older_image_the_promoted_one(lab: Lab) -> None:
    def stale() -> bytes:
        with suppress(nbd.Error, KeyError):
            return bytes(lab.connect("west", "db000.data@stale").pread(3, 0))
        return b""

    lab.up(hosts=3, databases=3, standby_nodes=3, volume_size="1MiB", journal_size="8MiB",
           set="replication.mirrors=off")
    lab.connect("east", "db000.data").pwrite(b"old", 0)
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    older = lab.volume_file("west-1", "mbx000", "db000.data")
    wait_until(lambda: older.read_bytes().startswith(b"old"), "west-1 to store that commit")
    lab.stop("west-1")
    lab.connect("east", "db000.data").pwrite(b"new", 0)
    lab.wait_until_replicated()
    lab.kill("east-0")
    lab.tidemark("detach", "mbx000", site="east", yes=True)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    assert wait_until(stale, "the promoted image") == b"new"

    lab.wipe("west-0")
    lab.start("west-1", "west-0")

    def plan() -> str:
        said = lab.tidemark("restore", site="west", without_standby=True, check=False).stdout
        return said if "is rebuilt from west-1" in said else ""
    said = wait_until(plan, "a plan", 60)
    assert "the image that was promoted" not in said
    assert "the last image that west-1 had before the promotion" in said
    lab.tidemark("restore", site="west", yes=True, without_standby=True)
    assert wait_until(stale, "the restored image") == b"old"


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_site_rejoins_though_a_new_shards_second_copy_is_dead(lab: Lab, is_wiped: bool) -> None:
    lab.up(hosts=3, databases=3, standby_nodes=3, volume_size="1MiB", journal_size="8MiB")
    mail, file = os.urandom(24 * MIB), lab.scratch / "mail"
    file.write_bytes(mail)
    with lab.config.open("a") as config:
        config.write('\n[shards.mbx009]\nhome = { east = "east-1", west = "west-1" }\n'
                     '[[shards.mbx009.volumes]]\nname = "mail.data"\nsize = "24MiB"\n'
                     f'paths = {{ east-1 = "{file}" }}\n')
    lab.link(bandwidth="200kB/s")
    lab.tidemark("reload", site="east")
    wait_until(lambda: "mail.data" in lab.exports("east"), "the new shard")
    lab.kill("east")
    lab.kill("west-2")
    lab.link(bandwidth="200MB/s")
    assert "mbx009 waits for west-2" in lab.promote().stdout
    start_old_source(lab)
    wait_until(lambda: "--without-node" in rejoin(lab).stderr, "the refusal")
    refused = lab.tidemark("rejoin", site="east", yes=True, without_node="west-1", check=False)
    assert "no silent node" in refused.stderr
    said = lab.tidemark("rejoin", site="east", yes=True, no_wait=True,
                        without_node="west-2").stdout
    assert "are not carried back: mail" in said
    lab.wait_until_replicated("east")
    assert file.read_bytes() == mail

    if is_wiped:
        lab.wipe("west-2")
    lab.start("west-2")

    def plan() -> str:
        return lab.tidemark("restore", site="west", check=False).stdout
    wait_until(lambda: "is rebuilt from" in plan(), "a plan that takes the old source's copy", 60)
    assert file.read_bytes() == mail
    lab.tidemark("restore", site="west", yes=True)
    assert await_volume(lab, "west", "mail.data@stale").pread(len(mail), 0) == mail
    assert file.read_bytes() == mail
    assert "mail.data" not in lab.exports("west")
