"""A promoted shard whose owner loses its disk or its history, and moves to its second copy."""

import json
import shutil
from contextlib import suppress

import nbd
import pytest

from drills import connect, next_point, write_and_replicate
from harness import BIN, wait_until
from harness.programs import words

VOLUME = "db000.data"  # Of the shard mbx000, whose home is west-0.
PROMOTED, LATER = b"p" * 4096, b"l" * 4096
HISTORY = ["history.window=4min", "history.interval=500ms"]


def read(lab, site="west", volume=VOLUME):
    return lab.connect(site, volume).pread(4096, 0)


def takes(uri, data):
    with suppress(nbd.Error):
        connect(uri).pwrite(data, 0, nbd.CMD_FLAG_FUA)
        return True
    return False


def promote_and_write(lab):
    """Gives the URI at which the first owner serves."""
    lab.up(volume_size="16MiB")
    write_and_replicate(lab, PROMOTED)
    lab.kill("east")
    lab.promote()
    uri = lab.exports("west")[VOLUME]
    assert takes(uri, LATER)
    return uri


def replace_disk(lab):
    lab.stop("west-0")
    lab.snapshot("west-0")
    lab.wipe("west-0")
    lab.start("west-0")
    wait_until(lambda: "old or empty" in str(lab.status("west")["problems"]), "west-0 to refuse")


def give_up_disk(lab, **options):
    return lab.promote(without_node="west-0", **options)


def fail_back(lab):
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("rejoin", site="east", yes=True)
    lab.tidemark("switchover", site="east")


def test_the_second_copy_serves_the_promoted_cut_and_the_lost_disk_never_again(lab):
    first_owner = promote_and_write(lab)
    other_shard = lab.connect("west", "db001.data")
    other_shard.pwrite(LATER, 0)
    replace_disk(lab)
    assert "--without-node west-0" in lab.promote(check=False).stderr
    give_up_disk(lab, without_standby=True)
    assert read(lab) == PROMOTED
    assert other_shard.pread(4096, 0) == LATER

    assert takes(lab.exports("west")[VOLUME], b"h" * 4096)
    lab.kill("west-1")
    lab.roll_back("west-0")
    lab.start("west-0")
    with pytest.raises(AssertionError):
        wait_until(lambda: takes(first_owner, LATER), "a second owner", 2)
    lab.start("west-1")
    lab.wait_for_status("west", serving=True)
    fail_back(lab)
    assert read(lab, "east") == b"h" * 4096


def test_a_disk_that_turns_up_before_its_heir_serves_loses_no_write_that_it_confirms(lab):
    first_owner = promote_and_write(lab)
    replace_disk(lab)
    lab.kill("west-etcd")
    refused = give_up_disk(lab, without_etcd=True, without_standby=True, check=False)
    lab.kill("west-1")
    lab.roll_back("west-0")
    lab.start("west-etcd", "west-0")
    wait_until(lambda: takes(first_owner, b"c" * 4096), "the disk that was not given up to serve")
    lab.start("west-1")
    lab.wait_for_status("west", serving=True)
    assert read(lab) == b"c" * 4096
    assert "needs the site's etcd" in refused.stderr


def test_a_silent_standby_keeps_its_later_image(lab):
    promote_and_write(lab)
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("rejoin", site="east", yes=True)
    lab.wait_until_replicated("east")
    replace_disk(lab)
    assert "has a later image" in give_up_disk(lab, check=False).stderr
    lab.kill("east")
    refused = give_up_disk(lab, check=False)
    lab.start("east")
    lab.wait_for_status("east", promotable=True)
    lab.tidemark("restore", site="west", yes=True)
    assert read(lab) == LATER
    assert "--without-standby" in refused.stderr


def promote_to_the_past_and_lose_history(lab, losers):
    """A paused etcd holds the command between its check and the rollback. Gives its exit code."""
    lab.up(volume_size="16MiB", set=HISTORY)
    write_and_replicate(lab, PROMOTED)
    point = next_point(lab)
    write_and_replicate(lab, LATER)
    lab.kill("east")
    lab.pause("west-etcd")
    command = lab.spawn("promote", *words(BIN / "tidemark", "promote", config=lab.config,
                                          site="west", at=point, yes=True))

    def have_pledged():
        nodes = json.loads(lab.tidemark("status", site="west", json=True, local=True,
                                        details=True).stdout)["nodes"]
        return all(int(shard["pledged_cut"]) for node in nodes.values() for shard in node["shards"])
    wait_until(have_pledged, "every copy to check its history")
    for node in losers:
        shutil.rmtree(lab.dir / "data" / node / "shards" / "mbx000" / "history")
    lab.resume("west-etcd")
    return command.wait()


def test_the_second_copy_goes_back_if_the_owner_loses_its_history(lab):
    assert promote_to_the_past_and_lose_history(lab, ["west-0"]) == 0
    assert "moves to west-1" in lab.log("promote")
    assert read(lab) == PROMOTED
    fail_back(lab)
    assert read(lab, "east") == PROMOTED


def test_with_no_history_left_the_volumes_are_withheld_as_they_are(lab):
    assert promote_to_the_past_and_lose_history(lab, ["west-0", "west-1"]) == 1
    assert "--without-history" in lab.promote(check=False).stderr
    lab.promote(without_history=True)
    exports = lab.exports("west")
    assert VOLUME not in exports and not takes(exports[f"{VOLUME}@stale"], LATER)
    assert not takes(exports[f"{VOLUME}@stale"].replace("@stale", ""), LATER)
    kept = read(lab, volume=f"{VOLUME}@stale")
    assert kept in (PROMOTED, LATER)
    lab.tidemark("attach", "db000", "db002", site="west", yes=True)
    fail_back(lab)
    assert read(lab, "east") == kept
