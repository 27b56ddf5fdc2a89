"""Bits that rot and volumes that are swapped: each is mended from another copy, none spreads."""

import os
import random
import shutil

import nbd
import pytest

from audit import promotions, rounds
from audit.faults import Saboteur
from audit.stint import Stint
from drills import connect, next_point, start_drill, write_and_replicate
from harness import wait_until

MIB, BLOCK = 1 << 20, 4096
SHARD, VOLUME = "mbx000", "db000.data"
COPIES = ["east-0", "west-0", "west-1"]
MAIL = random.Random(1).randbytes(8 * MIB)
SPOT = 3 * MIB + 5 * BLOCK


def path_on(lab, node):
    return lab.volume_file(node, SHARD, VOLUME)


def wait_until_on_disk(lab, content, nodes=COPIES):
    def holds(node):
        with open(path_on(lab, node), "rb") as file:
            return file.read(len(content)) == content
    wait_until(lambda: all(map(holds, nodes)), f"the files of {nodes} to be right")


def push_out_of_journals(lab):
    for _ in range(3):
        write_and_replicate(lab, os.urandom(4 * MIB), volume="db000.log")


def write_to_rest(lab, content):
    """Until no journal or staging has it, so that nothing but another copy can bring it back."""
    write_and_replicate(lab, content)
    push_out_of_journals(lab)
    wait_until_on_disk(lab, content)
    folders = [path_on(lab, node).parents[1] / "staging" for node in COPIES]
    wait_until(lambda: not any(folder.exists() and os.listdir(folder) for folder in folders),
               "staging to drain")


def up(lab, *settings):
    lab.up(hosts=1, databases=1, volume_size="16MiB", set=["storage.journal_size=4MiB", *settings])
    write_to_rest(lab, MAIL)


def flip(lab, *nodes):
    for node in nodes:
        with open(path_on(lab, node), "r+b") as file:
            file.seek(SPOT + 777)
            file.write(bytes([MAIL[SPOT + 777] ^ 4]))


def read(lab, site, length=len(MAIL), offset=0):
    def connect():
        try:
            return lab.connect(site, VOLUME)
        except nbd.Error as error:
            raise AssertionError(error.string) from error
    return wait_until(connect, f"{site} to serve").pread(length, offset)


def assert_only_the_spot_fails(lab, site):
    with pytest.raises(nbd.Error, match="Input/output error"):
        read(lab, site, BLOCK, SPOT)
    assert read(lab, site, SPOT) == MAIL[:SPOT]
    assert read(lab, site, MIB, SPOT + BLOCK) == MAIL[SPOT + BLOCK:][:MIB]


def start_on_an_empty_disk(lab):
    lab.start("east-0")
    wait_until(lambda: "tidemark restore" in str(lab.status("east")["problems"]), "it to stop")


def fail_over(lab):
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()


def test_a_read_at_the_source_gets_the_true_bytes_and_status_counts_it(lab):
    up(lab)
    flip(lab, "east-0", "west-0")
    assert read(lab, "east") == MAIL
    wait_until_on_disk(lab, MAIL, ["east-0"])
    status = lab.wait_for_status("east", bad_blocks=0, bad_blocks_found=1, bad_blocks_mended=1)
    assert status["problems"] == []
    assert "0 bad, 1 found, 1 mended" in lab.tidemark("status", site="east").stdout


def test_a_promoted_site_mends_from_its_second_copy(lab):
    up(lab)
    fail_over(lab)
    flip(lab, "west-0")
    assert read(lab, "west") == MAIL


def test_with_the_link_down_a_read_fails_and_the_backlog_spreads_nothing(lab):
    up(lab)
    lab.link("down")
    east = lab.connect("east", VOLUME)
    east.pwrite(MAIL, 0)
    for _ in range(3):
        lab.connect("east", "db000.log").pwrite(os.urandom(4 * MIB), 0)
    flip(lab, "east-0")
    assert_only_the_spot_fails(lab, "east")
    assert "1 bad blocks in mbx000" in str(lab.wait_for_status("east", bad_blocks=1)["problems"])
    lab.link("up")
    lab.wait_until_replicated()
    wait_until_on_disk(lab, MAIL)


@pytest.mark.parametrize("rotten, wiped", [("east-0", "west-0"), ("west-0", "west-1")])
def test_a_new_standby_disk_gets_the_true_bytes(lab, rotten, wiped):
    up(lab)
    lab.wipe(wiped)
    flip(lab, *(node for node in {rotten, "west-0"} if node != wiped))
    lab.start(wiped)
    lab.wait_for_status("west", state="streaming", exposures=[])
    wait_until_on_disk(lab, MAIL, [wiped])
    assert read(lab, "east") == MAIL
    fail_over(lab)
    assert read(lab, "west") == MAIL


def test_the_only_good_copy_outlasts_a_new_standby_disk_while_it_is_away(lab):
    up(lab)
    lab.stop("west-1")
    lab.wipe("west-0")
    flip(lab, "east-0")
    lab.start("west-0")
    lab.wait_until_replicated()
    assert_only_the_spot_fails(lab, "east")
    lab.start("west-1")
    wait_until_on_disk(lab, MAIL)


@pytest.mark.parametrize("rotten", ["west-0", "west-1"])
def test_a_restore_brings_back_the_true_bytes(lab, rotten):
    up(lab)
    lab.stop("east-0")
    lab.wipe("east-0")
    flip(lab, rotten)
    start_on_an_empty_disk(lab)
    lab.tidemark("restore", site="east", yes=True)
    assert read(lab, "east") == MAIL


@pytest.mark.parametrize("blind", ["west-0", "west-1"])
def test_a_restore_takes_each_block_from_the_copy_that_has_it(lab, blind):
    up(lab)
    lab.stop("east-0")
    lab.wipe("east-0")
    lab.stop(blind)
    shutil.rmtree(path_on(lab, blind).parents[1] / "checksums")
    flip(lab, blind)
    lab.start(blind)
    lab.wait_for_status("west", bad_blocks=32 * MIB // BLOCK)
    start_on_an_empty_disk(lab)
    lab.tidemark("restore", site="east", yes=True)
    assert read(lab, "east") == MAIL and lab.status("east")["bad_blocks_found"] == 0
    wait_until_on_disk(lab, MAIL)


def restore_with_the_good_copy_far_behind(lab, has_checksums):
    up(lab)
    lab.stop("west-1")
    push_out_of_journals(lab)
    lab.stop("east-0", "west-0")
    lab.wipe("east-0")
    flip(lab, "west-0")
    if not has_checksums:
        shutil.rmtree(path_on(lab, "west-0").parents[1] / "checksums")
    lab.start("west-0", "west-1")
    start_on_an_empty_disk(lab)
    lab.tidemark("restore", site="east", yes=True)


def test_a_restore_takes_a_block_from_a_copy_at_an_older_cut(lab):
    restore_with_the_good_copy_far_behind(lab, has_checksums=True)
    assert read(lab, "east") == MAIL


def test_older_blocks_that_no_checksum_vouches_for_are_kept_from_the_marks(lab):
    restore_with_the_good_copy_far_behind(lab, has_checksums=False)
    kept = path_on(lab, "west-1").parents[1] / "disputed" / f"{VOLUME}.before-marks"
    wait_until(lambda: kept.exists() and kept.read_bytes() == MAIL, "the older blocks to be kept")
    wait_until(lambda: "disputed" in str(lab.status("west")["problems"]), "the status to say so")
    with pytest.raises(nbd.Error, match="Input/output error"):
        read(lab, "east", BLOCK, SPOT)


def test_a_copy_that_has_lost_its_checksums_still_gives_the_block_that_is_asked_for(lab):
    up(lab)
    lab.stop("east-0", "west-0", "west-1")
    flip(lab, "east-0")
    shutil.rmtree(path_on(lab, "west-0").parents[1] / "checksums")
    lab.start("west-0", "east-0")
    lab.confirm("east")  # West may have been promoted on west-1, which stays away.
    assert read(lab, "east") == MAIL


def test_a_restore_marks_a_block_as_lost_only_once_every_copy_has_been_asked(lab):
    up(lab)
    lab.stop("east-0", "west-1")
    lab.wipe("east-0")
    flip(lab, "west-0", "west-1")
    start_on_an_empty_disk(lab)
    refused = lab.tidemark("restore", site="east", yes=True, check=False)
    assert refused.returncode == 1 and f"{SPOT} of volume {VOLUME} fails" in refused.stderr
    lab.start("west-1")
    lab.tidemark("restore", site="east", yes=True)
    assert_only_the_spot_fails(lab, "east")


def test_a_repair_with_a_copy_away_and_then_back_spreads_nothing(lab):
    up(lab)
    lab.stop("west-1")
    flip(lab, "east-0", "west-0")
    found = lab.tidemark("verify", site="west", repair=True, yes=True, check=False)
    assert found.returncode == 2 and "east-0 cannot read it" in found.stdout
    lab.start("west-1")
    assert "sites are equal" in lab.tidemark("verify", site="west", repair=True, yes=True).stdout
    wait_until_on_disk(lab, MAIL)


def test_a_block_that_no_copy_has_is_an_error_in_both_sites_until_it_is_overwritten(lab):
    up(lab)
    lab.wipe("west-1")
    flip(lab, "east-0", "west-0")
    lab.start("west-1")
    assert_only_the_spot_fails(lab, "east")
    lab.wait_for_status("west", state="streaming", exposures=[])
    lab.kill("west-0")
    fail_over(lab)
    assert_only_the_spot_fails(lab, "west")
    lab.connect("west", VOLUME).pwrite(MAIL[SPOT:][:BLOCK], SPOT)
    assert read(lab, "west") == MAIL
    lab.wait_for_status("west", bad_blocks=0)


@pytest.mark.parametrize("node", ["east-0", "west-0"])
def test_a_small_write_does_not_bless_the_rest_of_a_bad_block(lab, node):
    up(lab)
    flip(lab, node)
    write_and_replicate(lab, b"x" * 512, SPOT + 2048)
    push_out_of_journals(lab)
    wait_until_on_disk(lab, MAIL[:SPOT + 2048] + b"x" * 512 + MAIL[SPOT + 2560:])


@pytest.mark.parametrize("node", ["east-0", "west-0"])
@pytest.mark.parametrize("swap", ["older", "empty", "older while it runs", "older with checksums"])
def test_a_swapped_volume_is_rebuilt_and_never_served(lab, node, swap):
    up(lab)
    shard = path_on(lab, node).parents[1]
    old = shutil.copytree(shard, lab.scratch / "old", ignore=shutil.ignore_patterns("staging"))
    newer = os.urandom(len(MAIL))
    write_to_rest(lab, newer)
    if "runs" not in swap:
        lab.stop(node)
    if swap == "empty":
        path_on(lab, node).write_bytes(b"")
    else:
        shutil.copyfile(old / "volumes" / VOLUME, path_on(lab, node))
    if "checksums" in swap:
        shutil.copytree(old / "checksums", shard / "checksums", dirs_exist_ok=True)
    if "runs" not in swap:
        lab.start(node)
    if node == "east-0":
        assert read(lab, "east") == newer
    wait_until_on_disk(lab, newer)
    lab.wait_for_status(node[:4], bad_blocks=0, problems=[])
    fail_over(lab)
    assert read(lab, "west") == newer


def save_a_bad_block_in_the_history(lab, node):
    up(lab, "history.window=10min", "history.interval=1s")
    before = next_point(lab)
    flip(lab, node)
    write_to_rest(lab, os.urandom(len(MAIL)))
    return before


@pytest.mark.parametrize("node", ["west-0", "west-1"])
def test_a_promotion_into_the_past_gets_the_block_that_one_history_lacks(lab, node):
    before = save_a_bad_block_in_the_history(lab, node)
    lab.kill("east")
    lab.tidemark("promote", site="west", yes=True, at=before)
    assert read(lab, "west") == MAIL
    wait_until_on_disk(lab, MAIL, ["west-0", "west-1"])


def test_a_drill_of_the_past_gets_the_block_that_its_own_history_lacks(lab):
    before = save_a_bad_block_in_the_history(lab, "west-0")
    assert connect(start_drill(lab, at=before)[VOLUME]).pread(len(MAIL), 0) == MAIL


def test_the_audit_sees_no_wrong_byte_and_no_error_while_bits_rot(lab):
    group, dice = rounds.bring_up(lab, hosts=3, standby_nodes=2), random.Random(1)
    with Stint(group, "east", lab.record, dice) as stint:
        saboteur = Saboteur(lab, stint, dice)
        saboteur.settle()
        for _ in range(4):
            saboteur.rot()
        assert sum(lab.status(site)["bad_blocks_mended"] for site in ("east", "west")) > 0
        rounds.strike_disaster(saboteur, "at once")
        promotions.fail_over(stint)
    stint.judge()
