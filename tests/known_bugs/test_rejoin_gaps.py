"""Open bugs of the rejoin and its carry-back, on real processes."""

import os
import time

from expected import shows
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
    time.sleep(2)


def rejoin(lab: Lab, seconds: int = 30, **options: object) -> Finished:
    return run("timeout", seconds, BIN / "tidemark", "rejoin", config=lab.config, site="east",
               yes=True, check=False, **options)


def attached_image(lab: Lab, images: dict[str, Image]) -> str:
    """The name of the image that the west serves."""
    lab.tidemark("attach", site="west", yes=True)
    served = wait_until(lambda: {volume: bytes(lab.connect("west", volume).pread(SIZE, 0))
                                 for volume in VOLUMES}, "db002")
    return next((name for name, image in images.items() if image == served), "a mix")


def add_to_config(lab: Lab, site: str, lines: str) -> None:
    with lab.config.open("a") as config:
        config.write(f"\n{lines}\n")
    lab.tidemark("reload", site=site)


def add_volume(lab: Lab, shard: str, name: str) -> None:
    add_to_config(lab, "west", f'[[shards.{shard}.volumes]]\nname = "{name}"\nsize = "4MiB"')


def fail_over(lab: Lab) -> None:
    lab.up(databases=2, volume_size="4MiB")
    lab.kill("east-0", "east-1")
    lab.promote()


@shows("C3: `rejoin` passes over a withheld database whose shard has stopped at the promoted site.")
def test_a_database_of_a_stopped_shard_is_not_passed_over(lab: Lab) -> None:
    promote_with_db002_withheld(lab)
    time.sleep(3)
    lab.wipe("west-0")
    lab.start("west-0")
    start_old_source(lab)
    said = rejoin(lab, 10)
    assert "db002" in said.stdout + said.stderr, said.stdout + said.stderr


@shows("C4: a database whose promoted node was restored is not carried back, only refused.")
def test_a_withheld_database_is_carried_back_after_a_restore(lab: Lab) -> None:
    promote_with_db002_withheld(lab)
    time.sleep(3)
    lab.wipe("west-0")
    lab.start("west-0")
    wait_until(lambda: lab.tidemark("restore", site="west", yes=True), "a restore", 30)
    start_old_source(lab)
    said = rejoin(lab)
    assert said.returncode == 0, said.stderr


@shows("C5: `salvage` fails for good once the promoted site has added a shard.")
def test_salvage_needs_no_shard_that_was_added_since(lab: Lab) -> None:
    fail_over(lab)
    add_to_config(lab, "west", '[shards.extra]\nhome = { east = "east-0", west = "west-0" }\n'
                               'volumes = [{ name = "box", size = "4MiB" }]')
    start_old_source(lab)
    time.sleep(3)
    lab.tidemark("salvage", site="east", out=lab.scratch / "out")


@shows("C6: `--image before-rejoin` withholds a whole database that gained a volume since.")
def test_the_image_from_before_a_rejoin_serves_a_database_that_gained_a_volume(lab: Lab) -> None:
    fail_over(lab)
    add_volume(lab, "mbx001", "db001.more")
    start_old_source(lab)
    time.sleep(3)
    lab.kill("west")
    wait_until(lambda: lab.promote("east", image="before-rejoin"), "a promotion", 20)
    assert "db001.data@stale" not in lab.exports("east")


@shows("C7: `--image before-rejoin` is refused for a dead detached host, and does not say why.")
def test_the_image_from_before_a_rejoin_needs_no_second_detach(lab: Lab) -> None:
    lab.up(hosts=3, databases=3, volume_size="4MiB", set="replication.mirrors=off")
    lab.kill("east-2")
    wait_until(lambda: lab.status("west")["left_behind"], "east-2 to be left behind")
    lab.tidemark("detach", site="east", yes=True)
    lab.wait_until_replicated()
    lab.kill("east-0", "east-1")
    lab.promote()
    lab.start("east-0", "east-1")
    time.sleep(5)
    lab.link("down")
    rejoin(lab, 5)
    lab.kill("west")
    time.sleep(3)
    said = lab.promote("east", image="before-rejoin", check=False)
    assert said.returncode == 0 or "detach" in said.stdout + said.stderr, said.stderr
