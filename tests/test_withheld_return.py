"""A database that a promotion withheld, and whose last writes the old source has."""

import os

from harness import BIN, Lab, run, wait_until
from harness.programs import Finished

MIB = 1 << 20
SIZE = 16 * MIB
VOLUMES = "db002.data", "db002.log"
Image = dict[str, bytes]


def fill(lab: Lab) -> Image:
    image = {volume: os.urandom(SIZE) for volume in VOLUMES}
    for volume, content in image.items():
        lab.connect("east", volume).pwrite(content, 0)
    return image


def promote_with_db002_withheld(lab: Lab) -> dict[str, Image]:
    """The west has the older image of db002, and the east, which is down, has the last."""
    lab.up(hosts=3, databases=3, volume_size=SIZE, journal_size="16MiB",
           set="replication.mirrors=off")
    older = fill(lab)
    lab.wait_until_replicated()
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
    lab.wait_for_status("east", state="fenced")


def rejoin(lab: Lab, seconds: int = 30, **options: object) -> Finished:
    return run("timeout", seconds, BIN / "tidemark", "rejoin", config=lab.config, site="east",
               yes=True, check=False, **options)


def attached_image(lab: Lab, images: dict[str, Image]) -> str:
    """The name of the image that the west serves."""
    lab.tidemark("attach", site="west", yes=True)
    served = wait_until(lambda: {volume: bytes(lab.connect("west", volume).pread(SIZE, 0))
                                 for volume in VOLUMES}, "db002")
    return next((name for name, image in images.items() if image == served), "a mix")


def test_a_carry_back_that_loses_its_source_leaves_the_older_image(lab: Lab) -> None:
    images = promote_with_db002_withheld(lab)
    start_old_source(lab)
    wait_until(lambda: "carried back: db002" in lab.tidemark("rejoin", site="east",
                                                             check=False).stdout, "the plan")

    def has_crossed_in_part() -> bool:
        shard = "data/west-*/shards/mbx002"
        return (any(file.stat().st_size > MIB for file in lab.dir.glob(f"{shard}/carried/*/0*"))
                or any(file.read_bytes() != images["older"][file.name]
                       for file in lab.dir.glob(f"{shard}/volumes/db002.data")))
    wait_until(lambda: not has_crossed_in_part(), "the older image to be in its files")
    command = lab.spawn("rejoin", BIN / "tidemark", "rejoin", f"--config={lab.config}",
                        "--site=east", "--yes", "--rate=500kB/s")
    wait_until(has_crossed_in_part, "a part to cross")
    lab.wipe("east-2")
    assert command.wait() == 1
    wait_until(lambda: lab.tidemark("restore", site="west", yes=True), "a restore")
    assert attached_image(lab, images) == "older"
