"""A promoted site with no standby loses a disk or a history, and is mended from second copies."""

import fcntl
import json
import os
import shutil
import subprocess
import time
from contextlib import suppress

import nbd

from drills import connect, next_point, write_and_replicate
from harness import BIN, wait_until
from harness.programs import words

VOLUME = "db000.data"  # Of the shard mbx000, whose home is west-0.
PROMOTED, LATER, LATEST = b"p" * 4096, b"l" * 4096, b"t" * 4096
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
    lab.tidemark("switchover", site="east", yes=True)


def await_second_copies(lab):
    called = time.monotonic()

    def are_current():
        lag = lab.status("west")["second_copy_lag_seconds"]
        return lag is not None and lag < time.monotonic() - called - 0.5
    wait_until(are_current, "the second copies to hold all that was written")


def test_the_second_copy_has_what_was_written_since_and_the_lost_disk_never_serves(lab):
    first_owner = promote_and_write(lab)
    other_shard = lab.connect("west", "db001.data")
    other_shard.pwrite(LATER, 0)
    await_second_copies(lab)
    assert lab.status("west")["lag_seconds"] is None
    lab.kill("west-0")
    replace_disk(lab)
    assert "add --yes to restore" in lab.promote(check=False).stderr
    give_up_disk(lab)
    assert read(lab) == LATER
    assert other_shard.pread(4096, 0) == LATER
    other_shard.shutdown()

    assert takes(lab.exports("west")[VOLUME], b"h" * 4096)
    await_second_copies(lab)
    lab.kill("west-0")
    lab.roll_back("west-0")
    lab.start("west-0")
    wait_until(lambda: "old or empty" in str(lab.status("west")["problems"]), "west-0 to refuse")
    assert not takes(first_owner, LATER)
    lab.tidemark("restore", site="west", yes=True)
    fail_back(lab)
    assert read(lab, "east") == b"h" * 4096


def lose_a_disk_under_load(lab, **options):
    """Gives what the restore said."""
    lab.up(split=True, volume_size="32MiB", **options)
    lab.load(rate=300, duration="1s")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    load = lab.start_load("west", after=lab.record, rate=500, duration="600s")
    await_second_copies(lab)
    wait_until(lambda: "mirrored" not in str(lab.status("west")["exposures"])
               or "set" not in options, "every shard to be mirrored")
    lab.wipe("west-0")
    load.terminate()
    load.wait()
    lab.start("west-0")
    return lab.tidemark("restore", site="west", yes=True).stdout


def test_a_mirrored_shard_loses_nothing(lab):
    said = lose_a_disk_under_load(lab, hosts=3, standby_nodes=3, set=["replication.mirrors=on"])
    assert "None of its writes is lost" in said and "go back" not in said
    lab.check("west", expect_all=True)


def test_otherwise_the_loss_is_reported_and_a_database_that_spans_hosts_goes_back_whole(lab):
    said = lose_a_disk_under_load(lab)
    assert "That loses at most the last" in said and "withheld" not in said
    assert "on west-1 goes back with its database" in said
    lab.check("west")


def test_a_disk_that_is_lost_in_mid_rejoin_keeps_what_was_written_during_it(lab):
    uri = promote_and_write(lab)
    bulk = connect(uri)
    for mebibyte in range(1, 16):
        bulk.pwrite(os.urandom(1 << 20), mebibyte << 20)
    await_second_copies(lab)
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("limit", "100kB/s", site="west")
    rejoin = lab.spawn("rejoin", *words(BIN / "tidemark", "rejoin", config=lab.config,
                                        site="east", yes=True))
    lab.wait_for_status("west", state="copying")
    assert takes(uri, LATEST)
    await_second_copies(lab)
    assert lab.status("east")["promotable"] is False
    lab.kill("west-0")
    replace_disk(lab)
    lab.tidemark("limit", "none", site="west")
    assert "is rebuilt from west-1" in lab.tidemark("restore", site="west", yes=True).stdout
    assert read(lab) == LATEST
    lab.wait_for_status("east", promotable=True)
    rejoin.wait()


def test_the_rejoin_still_sends_only_what_changed_and_compares_nothing(lab):
    promote_and_write(lab)
    await_second_copies(lab)
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("rejoin", site="east", yes=True)
    assert (lab.dir / "data/east-0/shards/mbx000/salvage/epoch-1/.listed").exists()
    lab.wait_for_status("west", state="streaming", second_copy_lag_seconds=None)


def test_a_silent_standby_keeps_its_later_image(lab):
    promote_and_write(lab)
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("rejoin", site="east", yes=True)
    assert takes(lab.exports("west")[VOLUME], LATEST)
    lab.wait_until_replicated("east")
    replace_disk(lab)
    lab.kill("east")
    refused = give_up_disk(lab, check=False)
    lab.start("east")
    lab.wait_for_status("east", promotable=True)
    lab.tidemark("restore", site="west", yes=True)
    assert read(lab) == LATEST
    assert "--without-standby" in refused.stderr


def promote_to_the_past_and_lose_history(lab, losers):
    """A full pipe holds the command as it prints its plan, between its check and the rollback.
    Gives its exit code and its output."""
    lab.up(volume_size="16MiB", set=HISTORY)
    write_and_replicate(lab, PROMOTED)
    point = next_point(lab)
    write_and_replicate(lab, LATER)
    lab.kill("east")
    output, held = os.pipe()
    os.write(held, bytes(fcntl.fcntl(held, fcntl.F_GETPIPE_SZ)))
    command = subprocess.Popen(words(BIN / "tidemark", "promote", config=lab.config, site="west",
                                     at=point, yes=True), stdout=held)
    os.close(held)

    def have_pledged():
        nodes = json.loads(lab.tidemark("status", site="west", json=True, local=True,
                                        details=True).stdout)["nodes"]
        return all(int(shard["pledged_cut"]) for node in nodes.values() for shard in node["shards"])
    with command, open(output) as said:
        wait_until(have_pledged, "every copy to check its history")
        for node in losers:
            # In one step, since the node may be adding a layer.
            (lab.dir / "data" / node / "shards/mbx000/history").rename(lab.scratch / node)
            shutil.rmtree(lab.scratch / node)
        text = said.read()
    return command.returncode, text


def test_the_second_copy_goes_back_if_the_owner_loses_its_history(lab):
    code, said = promote_to_the_past_and_lose_history(lab, ["west-0"])
    assert code == 0 and "is rebuilt from west-1" in said
    assert read(lab) == PROMOTED
    fail_back(lab)
    assert read(lab, "east") == PROMOTED


def test_with_no_history_left_the_volumes_are_withheld_as_they_are(lab):
    assert promote_to_the_past_and_lose_history(lab, ["west-0", "west-1"])[0] == 1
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
