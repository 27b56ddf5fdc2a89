"""What a rejoin does with a volume that has changed since the promoted cut."""

from contextlib import suppress

import nbd
import pytest

from drills import next_point
from harness import Lab, wait_until
from failover.test_two_images import await_newest_image


def grow(lab: Lab) -> None:
    entry = 'name = "db001.data"\nsize = '
    lab.config.write_text(lab.config.read_text().replace(f'{entry}"4MiB"', f'{entry}"8MiB"'))
    lab.tidemark("reload", site="east")


def return_east(lab: Lab) -> None:
    lab.link("up")
    lab.start("east")
    lab.wait_for_status("east", state="fenced")


def grown_volume(lab: Lab) -> nbd.NBD:
    try:
        volume = lab.connect("east", "db001.data")
    except nbd.Error as error:
        raise AssertionError(error) from error
    assert volume.get_size() == 8 << 20
    return volume


@pytest.mark.parametrize("split", [False, True])
def test_a_database_that_has_grown_is_carried_back_whole(lab: Lab, split: bool) -> None:
    """If it is split, the volume that grows is on the host that stays in the cuts."""
    lab.up(volume_size="4MiB", split=split, set="replication.mirrors=off")
    lab.kill("east-1")
    await_newest_image(lab)
    lab.isolate_source()
    grow(lab)
    lab.start("east-1")
    wait_until(lambda: grown_volume(lab), "the growth").pwrite(b"mail", 6 << 20)
    lab.kill("east")
    lab.promote(image="newest")
    return_east(lab)

    if split:
        refused = lab.tidemark("rejoin", site="east", yes=True, no_wait=True, check=False)
        assert refused.returncode == 1 and "tidemark reload" in refused.stderr
        lab.tidemark("reload", site="west")
    lab.tidemark("rejoin", site="east", yes=True, no_wait=True)
    lab.tidemark("attach", site="west", yes=True)
    assert lab.connect("west", "db001.data").pread(4, 6 << 20) == b"mail"


def test_a_grown_part_that_the_promoted_site_lacks_is_set_aside(lab: Lab) -> None:
    lab.up(volume_size="4MiB", set=["history.window=4min", "history.interval=500ms"])
    before = next_point(lab)
    lab.isolate_source()
    grow(lab)
    wait_until(lambda: grown_volume(lab), "the growth").pwrite(b"mail", 6 << 20)
    lab.kill("east")
    lab.promote(at=before)
    return_east(lab)
    lab.tidemark("rejoin", site="east", yes=True)
    kept = lab.dir / "data/east-1/shards/mbx001/salvage/epoch-1/db001.data.changes"
    wait_until(lambda: kept.exists() and kept.read_bytes()[6 << 20:].startswith(b"mail"), "it")


def withhold_a_database_with_mail(lab: Lab) -> None:
    lab.up(volume_size="4MiB", set="replication.mirrors=off")
    lab.kill("east-1")
    await_newest_image(lab)
    lab.isolate_source()
    lab.start("east-1")
    lab.wait_for_status("east", serving=True)
    lab.connect("east", "db001.data").pwrite(b"mail" * 2048, 0)
    lab.stop("east-1")
    lab.kill("east")
    lab.promote(image="newest")


def test_the_next_promotion_names_a_database_that_is_still_withheld(lab: Lab) -> None:
    withhold_a_database_with_mail(lab)
    return_east(lab)
    lab.tidemark("rejoin", site="east", yes=True)
    lab.wait_until_replicated("east")
    lab.kill("west")
    assert "until `tidemark attach`: db001.data" in lab.promote("east").stdout


def test_a_bad_block_does_not_end_a_carry_back(lab: Lab) -> None:
    withhold_a_database_with_mail(lab)
    return_east(lab)
    file = lab.volume_file("east-1", "mbx001", "db001.data")
    wait_until(lambda: file.read_bytes().startswith(b"mail" * 2048), "the mail to be in its file")
    with file.open("r+b") as opened:
        opened.write(b"rot")
    lab.tidemark("rejoin", site="east", yes=True, no_wait=True)
    lab.tidemark("attach", site="west", yes=True)
    volume = lab.connect("west", "db001.data")
    assert volume.pread(4096, 4096) == b"mail" * 1024
    with suppress(nbd.Error):  # Unless the journal still had it.
        assert volume.pread(4096, 0) == b"mail" * 1024


def test_a_database_that_has_gained_a_volume_is_carried_back(lab: Lab) -> None:
    withhold_a_database_with_mail(lab)
    lab.config.write_text(
        lab.config.read_text()
        + '[[shards.mbx001.volumes]]\nname = "db001.more"\nsize = "4MiB"\n')
    lab.tidemark("reload", site="west")
    return_east(lab)
    wait_until(lambda: all("runs on the group's config 2" in lab.log(node)
                           for node in ("east-0", "east-1")), "east to take the config")
    lab.connect("west", "db001.more").pwrite(b"west", 0)
    wait_until(lambda: lab.tidemark("rejoin", site="east", yes=True, no_wait=True), "a rejoin")
    lab.tidemark("attach", site="west", yes=True)
    assert lab.connect("west", "db001.data").pread(4, 0) == b"mail"
    assert lab.connect("west", "db001.more").pread(4, 0) == b"west"


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_an_attached_database_that_gained_a_volume_bars_no_rejoin(
        lab: Lab, is_reloaded: bool) -> None:
    """The new volume is withheld only once a reload adds it, which is after the attach."""
    def write_mail() -> bool:
        with suppress(nbd.Error, KeyError):
            lab.connect("east", "db000.more").pwrite(b"mail", 0)
            return True
        return False

    lab.up(volume_size="4MiB", set="replication.mirrors=off")
    lab.kill("east-1")
    await_newest_image(lab)
    with lab.config.open("a") as config:
        config.write('\n[[shards.mbx000.volumes]]\nname = "db000.more"\nsize = "4MiB"\n')
    lab.tidemark("reload", site="east")
    wait_until(write_mail, "the new volume")
    lab.kill("east")
    lab.promote(image="whole")
    assert "db000" in lab.tidemark("attach", site="west", yes=True).stdout
    lab.connect("west", "db000.data").pwrite(b"west", 0)
    return_east(lab)
    if is_reloaded:
        lab.tidemark("reload", site="west")
    said = wait_until(lambda: lab.tidemark("rejoin", site="east", yes=True, no_wait=True),
                      "a rejoin", 15).stdout
    assert "carried" not in said
    lab.tidemark("reload", site="west")
    kept = lab.dir / "data/east-0/shards/mbx000/salvage/epoch-1/db000.more.changes"
    wait_until(lambda: kept.exists() and kept.read_bytes().startswith(b"mail"), "the salvage")
    lab.wait_until_replicated("east")
    assert lab.connect("west", "db000.data").pread(4, 0) == b"west"
