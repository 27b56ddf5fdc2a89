"""Groups that release 0.1.0 itself ran, and that this build takes over."""

import itertools
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Callable
from contextlib import suppress

import nbd
import pytest

from drills import connect, next_point, start_drill
from harness import BIN, run, wait_until
from steps import comes_true

RELEASED = BIN.parent / "release-0.1.0" / "bin" / "tidemark"
NODES = [f"{site}-{index}" for site in ("west", "east") for index in range(3)]
VOLUMES = [f"db00{number}.{kind}" for number in range(3) for kind in ("log", "data")]
SIZE = 4 << 20


@pytest.fixture
def old(group):
    assert RELEASED.exists(), "`make released` builds it, from the repository's history"
    group.program = group.command_program = RELEASED
    return group


def upgrade(group, *nodes, to=BIN / "tidemark"):
    group.program = group.command_program = to
    for node in nodes:
        group.processes[node].kill()
        group.processes[node].wait()
        group.start_node(node)


def content(volume, round_):
    return f"{volume} {round_};".rjust(32).encode() * (SIZE // 32)


def fill(group, site, round_, volumes=VOLUMES):
    wait_until(lambda: group.status(site)["serving"], f"{site} to serve")
    for volume in volumes:
        handle = group.connect(site, volume)
        handle.pwrite(content(volume, round_), 0)
        handle.flush()


def assert_holds(group, site, round_):
    wait_until(lambda: group.status(site)["serving"], f"{site} to serve")
    assert [volume for volume in VOLUMES
            if group.connect(site, volume).pread(SIZE, 0) != content(volume, round_)] == []


@pytest.mark.parametrize("release", ["0.1.0", "0.2.1"])
def test_nodes_upgrade_one_at_a_time_under_load(old, release):
    old.program = old.command_program = BIN.parent / f"release-{release}/bin/tidemark"
    old.init()
    old.start()
    wait_until(lambda: old.status("east")["serving"], "the east to serve")
    uris = dict(line.split(" ", 1)
                for line in old.tidemark("exports", site="east").stdout.splitlines())

    def serves(volume):
        return run("nbdinfo", "--size", uris[volume], check=False).returncode == 0
    with subprocess.Popen(old.workload("load", "east", rate=500, duration="10min")) as load:
        try:
            wait_until(lambda: list(old.scratch.glob("record/*")), "the load to start")
            old.program = old.command_program = BIN / "tidemark"
            for node in NODES:
                old.processes[node].terminate()
                assert old.processes[node].wait() == 0
                old.start_node(node)
                if (release, node) == ("0.2.1", "east-0"):  # It has a local copy, and one voter.
                    wait_until(lambda: "to vote on who" in str(old.status("east")["problems"]),
                               "the first host to name what it waits for")
                    continue
                wait_until(lambda: all(map(serves, VOLUMES)), f"every volume, after {node}")
                wait_until(lambda: old.status("west")["promotable"], f"an image, after {node}")
        finally:
            load.send_signal(signal.SIGINT)
    assert load.returncode == 0
    old.wait_until_replicated()
    old.kill("east")
    old.tidemark("promote", site="west", yes=True)
    run(*old.workload("check", "west", expect_all=True))


def test_a_group_that_restarts_together_keeps_its_recovery_point(group):
    group.program = group.command_program = BIN.parent / "release-format-2" / "bin" / "tidemark"
    group.init()
    group.start()
    wait_until(lambda: group.status("east")["serving"], "the east to serve")
    with subprocess.Popen(group.workload("load", "east", rate=500, duration="10min")) as load:
        try:
            wait_until(lambda: list(group.scratch.glob("record/*")), "the load to start")
            group.program = group.command_program = BIN / "tidemark"
            began = time.monotonic()
            group.wait_until_replicated()
            for node in NODES:
                group.processes[node].terminate()
            for node in NODES:
                assert group.processes[node].wait() == 0
                group.start_node(node)
            group.wait_until_replicated()
            assert time.monotonic() - began < 30, "the promised lag"
            wait_until(lambda: group.status("east")["problems"] == [], "no problem")
        finally:
            load.send_signal(signal.SIGINT)
    assert load.returncode == 0
    group.wait_until_replicated()
    group.kill("east")
    group.tidemark("promote", site="west", yes=True)
    run(*group.workload("check", "west", expect_all=True))


def test_status_blames_a_stall_on_unlike_versions(old):
    old.init()
    old.start()
    upgrade(old, *NODES[:-1])

    def names_the_versions(site):
        first = "".join(old.status(site)["problems"][:1])
        assert "held up: the nodes' versions differ (0.1.0 on east-2; 0." in first, first
        return True
    for site in "east", "west":
        wait_until(lambda: names_the_versions(site), f"{site} to name the versions")


def test_a_half_upgraded_standby_keeps_its_whole_image(old):
    old.init()
    old.start()
    wait_until(lambda: old.status("east")["serving"], "the east to serve")
    with subprocess.Popen(old.workload("load", "east", rate=500, duration="10min")) as load:
        try:
            wait_until(lambda: list(old.scratch.glob("record/*")), "the load to start")
            wait_until(lambda: old.status("west")["promotable"], "an image")
            old.processes["west-2"].kill()
            old.processes["west-2"].wait()
            upgrade(old, "west-0", "west-1")
            wait_until(lambda: old.status("west")["leader"] in NODES[:2], "an upgraded leader")
            old.program = RELEASED
            old.start_node("west-2")
            time.sleep(10)  # Twice as long as a leader waits for a shard that brings no cut.
        finally:
            load.send_signal(signal.SIGINT)
    old.kill("east")
    upgrade(old, "west-2")
    wait_until(lambda: old.status("west")["promotable"], "the whole image")
    assert not old.status("west")["left_behind"]
    old.tidemark("promote", site="west", yes=True, image="whole")
    run(*old.workload("check", "west"))


@pytest.mark.parametrize("link_returns", [False, True])
def test_backlog_and_half_filled_staging_open_whole(old, link_returns):
    old.init(log_size=SIZE, data_size=SIZE, journal_size="1MiB")
    old.add_setting("replication", 'mirrors = "off"')
    old.start()
    fill(old, "east", 1)

    def is_staging():
        return any(int(shard["staged_bytes"]) for shard in old.shards("west"))

    def has_shipped():
        return not any(int(shard["backlog_bytes"]) for shard in old.shards("east"))

    def loses_a_host_between_cuts():
        """A copy stages nothing behind a cut that it has and that may yet be committed."""
        old.wait_until_replicated()
        old.processes["east-2"].kill()  # No cut completes, so what follows can only be staged.
        old.processes["east-2"].wait()
        # This changes nothing, and crosses after every cut that was completed.
        old.connect("east", VOLUMES[0]).pwrite(content(VOLUMES[0], 1)[:512], 0)
        wait_until(has_shipped, "the last cut to cross")
        if comes_true(lambda: not any(shard["live_cuts"] for shard in old.shards("west")), 5):
            return True
        old.start_node("east-2")
        return False
    wait_until(loses_a_host_between_cuts, "east-2 to leave no cut half shipped")
    # What overflows the source's journal would wait there for a cut.
    first, step = old.connect("east", VOLUMES[0]), SIZE // 32
    for offset in itertools.takewhile(lambda _: not is_staging(), range(0, SIZE, step)):
        first.pwrite(content(VOLUMES[0], 2)[:step], offset)
        wait_until(lambda: has_shipped() or is_staging(), "the write to cross")
    for volume in VOLUMES[:4]:
        old.connect("east", volume).pwrite(content(volume, 2), 0)
    wait_until(is_staging, "staging")
    for node in NODES[:3]:
        old.processes[node].kill()
    old.start_node("east-2")
    fill(old, "east", 3)
    assert any(shard["is_by_reference"] for shard in old.shards("east"))
    for node in NODES[3:]:
        old.processes[node].kill()

    upgrade(old, *NODES[:3])
    wait_until(lambda: old.status("west")["promotable"], "the stored image")
    if link_returns:
        upgrade(old, *NODES[3:])
        assert_holds(old, "east", 3)
        old.wait_until_replicated()
    old.kill("east")
    old.tidemark("promote", site="west", yes=True)
    assert_holds(old, "west", 3 if link_returns else 1)


def test_history_still_goes_back(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.add_setting("history", 'window = "10min"\ninterval = "1s"')
    old.start()
    fill(old, "east", 1)
    old.wait_until_replicated()
    before = next_point(old)
    fill(old, "east", 2)
    old.wait_until_replicated()
    next_point(old)
    upgrade(old, *NODES)
    fill(old, "east", 3)
    old.wait_until_replicated()
    drill = start_drill(old, at=before)
    assert connect(drill["db001.data"]).pread(SIZE, 0) == content("db001.data", 1)
    old.kill("east")
    old.tidemark("promote", site="west", yes=True, at=before)
    assert_holds(old, "west", 1)


def test_promoted_site_serves_on_and_the_deposed_one_rejoins(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.start()
    fill(old, "east", 1)
    old.wait_until_replicated()
    for node in NODES[:3]:
        old.processes[node].kill()
    fill(old, "east", 2, ["db000.log"])  # It never crosses.
    for node in NODES[3:]:
        old.processes[node].kill()
    for node in NODES[:3]:
        old.start_node(node)
    wait_until(lambda: old.status("west")["promotable"], "the image")
    old.tidemark("promote", site="west", yes=True)
    fill(old, "west", 3)

    upgrade(old, *NODES)
    assert_holds(old, "west", 3)
    wait_until(lambda: old.status("east")["state"] == "fenced", "the east to be fenced")
    wait_until(lambda: old.tidemark("salvage", site="east", out=old.scratch / "salvage",
                                    check=False).returncode == 0, "the salvage")
    saved = next((old.scratch / "salvage").rglob("db000.log.changes"))
    assert saved.read_bytes() == content("db000.log", 2)
    old.tidemark("rejoin", site="east", yes=True)
    old.wait_until_replicated("east")
    old.kill("west")
    old.tidemark("promote", site="east", yes=True)
    assert_holds(old, "east", 3)


def test_a_site_that_began_its_rejoin_before_the_upgrade_sets_its_writes_aside(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.start()
    fill(old, "east", 1)
    old.wait_until_replicated()
    upgrade(old, *NODES[:3])
    fill(old, "east", 2, ["db000.log"])  # It never crosses.
    for node in NODES[3:]:
        old.processes[node].kill()
        old.processes[node].wait()
    wait_until(lambda: old.status("west")["promotable"], "the image")
    old.tidemark("promote", site="west", yes=True)
    old.program = old.command_program = RELEASED  # Today's command refuses such nodes.
    for node in NODES[3:]:
        old.start_node(node)
    wait_until(lambda: old.status("east")["state"] == "fenced", "the east to be fenced")
    wait_until(lambda: old.tidemark("rejoin", site="east", yes=True, no_wait=True,
                                    check=False).returncode == 0, "the rejoin to begin")
    wait_until(lambda: [shard["phase"] for shard in old.shards("east")].count("RECEIVING") == 6,
               "every copy to be a standby")

    upgrade(old, *NODES[3:])
    old.wait_until_replicated("east")
    # Each block is set aside just before it is overwritten, which comes after the commit.
    wait_until(lambda: [content("db000.log", 2)] == [
        path.read_bytes() for path in old.scratch.rglob("salvage/*/db000.log.changes")],
        "the old writes to be set aside")


def test_standby_gains_checksums_in_the_background(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.start()
    fill(old, "east", 1)
    old.wait_until_replicated()
    old.kill("east")
    upgrade(old, *NODES[:3])

    def is_scrubbed():
        status = old.status("west")
        assert status["promotable"] and status["scrub_age_seconds"] is not None, status
        return status["bytes_without_checksums"] == 0
    wait_until(is_scrubbed, "a checksum for every block")
    old.tidemark("promote", site="west", yes=True)
    assert_holds(old, "west", 1)


def reload_with(group, addition, check=True, site="east"):
    """It takes the place of the last one, at the end of every file."""
    for config in group.scratch.rglob("cluster.toml"):
        config.write_text(config.read_text().split("# Added\n")[0] + "# Added\n" + addition)
    return group.tidemark("reload", site=site, yes=True, check=check)


def test_a_volume_that_it_removed_does_not_come_back_under_its_name(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.start()
    box = '[[shards.shard-0.volumes]]\nname = "box"\nsize = "4MiB"\n'
    reload_with(old, box)
    fill(old, "east", 1, ["box"])
    old.wait_until_replicated()
    reload_with(old, "")
    upgrade(old, *NODES)
    fill(old, "east", 2)
    old.wait_until_replicated()
    reload_with(old, box)
    assert old.connect("east", "box").pread(SIZE, 0) == bytes(SIZE)
    wait_until(lambda: not old.status("west")["problems"], "the new volume to be protected")
    old.wait_until_replicated()
    old.kill("east")
    old.tidemark("promote", site="west", yes=True)
    assert old.connect("west", "box").pread(SIZE, 0) == bytes(SIZE)


def test_it_is_upgraded_after_it_removed_a_volume_that_its_journals_still_had(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.start()
    reload_with(old, '[[shards.shard-0.volumes]]\nname = "box"\nsize = "4MiB"\n')
    wait_until(lambda: old.status("east")["serving"], "the east to serve")
    client = old.connect("east", "box")
    client.pwrite(b"mail", 0)
    client.shutdown()
    reload_with(old, "")
    old.wait_until_replicated()
    upgrade(old, *NODES)
    fill(old, "east", 2)
    old.wait_until_replicated()


def test_a_standby_node_that_missed_a_removal_asks_for_a_reload_and_then_catches_up(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.start()
    reload_with(old, '[[shards.shard-0.volumes]]\nname = "box"\nsize = "4MiB"\n')
    fill(old, "east", 1, ["box"])
    old.wait_until_replicated()
    old.processes["west-0"].kill()
    old.processes["west-0"].wait()
    old.wait_until_replicated()
    reload_with(old, "")
    upgrade(old, *NODES)
    wait_until(lambda: "run `tidemark reload`" in (old.scratch / "west-0.log").read_text(),
               "its advice")
    fill(old, "east", 2)
    old.wait_until_replicated()
    reload_with(old, "")
    wait_until(lambda: not old.status("west")["problems"]
               and "only good copy" not in str(old.status("west")["exposures"]), "every copy")


def test_a_shard_is_not_added_over_the_folder_of_one_that_it_removed(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.start()
    shard = ('[shards.former]\nhome = { east = "east-0", west = "west-0" }\n'
             'volumes = [{ name = "box", size = "4MiB" }]\n')
    reload_with(old, shard)
    fill(old, "east", 1, ["box"])
    old.wait_until_replicated()
    reload_with(old, "")
    upgrade(old, *NODES)
    fill(old, "east", 2)
    old.wait_until_replicated()
    refused = reload_with(old, shard, check=False)
    assert refused.returncode == 1 and "0.1.0 removed" in refused.stderr, refused.stderr
    reload_with(old, shard.replace("former", "later"))

    def box():
        with suppress(nbd.Error):  # It is refused while its shard starts.
            return old.connect("east", "box")
    assert wait_until(box, "the new shard to serve").pread(SIZE, 0) == bytes(SIZE)


def promote_without_the_last_host(old):
    """Its database has round 1 in the west, and round 2 on its own disk."""
    old.init(log_size=SIZE, data_size=SIZE)
    old.add_setting("replication", 'mirrors = "off"')
    old.start()
    fill(old, "east", 1)
    old.wait_until_replicated()
    for node in NODES[:3]:
        old.processes[node].kill()
    fill(old, "east", 2, VOLUMES[4:])
    old.processes["east-2"].kill()
    for node in NODES[:3]:
        old.start_node(node)
    wait_until(lambda: old.status("west")["promotable"], "the image")
    wait_until(lambda: old.tidemark("detach", "shard-2", site="east", yes=True), "the detachment")
    old.wait_until_replicated()
    for node in NODES[3:]:
        old.processes[node].kill()
    old.tidemark("promote", site="west", yes=True)


def test_a_database_that_it_withheld_is_carried_back(old):
    promote_without_the_last_host(old)
    upgrade(old, *NODES)
    wait_until(lambda: old.status("east")["state"] == "fenced", "the east to be fenced")
    wait_until(lambda: old.tidemark("rejoin", site="east", yes=True, no_wait=True), "a rejoin", 30)
    old.tidemark("attach", site="west", yes=True)
    for volume in VOLUMES[4:]:
        assert old.connect("west", volume).pread(SIZE, 0) == content(volume, 2)


def test_a_fenced_site_keeps_its_image_until_its_last_node_is_upgraded(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.start()
    fill(old, "east", 1)
    old.wait_until_replicated()
    for node in NODES[3:]:
        old.processes[node].kill()
    old.tidemark("promote", site="west", yes=True)
    old.start_node("east-2")
    upgrade(old, *NODES[:5])
    wait_until(lambda: old.status("east")["state"] == "fenced", "the east to be fenced")
    wait_until(lambda: "upgrade east-2" in old.tidemark("rejoin", site="east", check=False).stderr,
               "the old node to answer")
    assert "upgrade east-2" in old.tidemark("rejoin", site="east", yes=True, check=False).stderr
    old.kill("west")
    assert "upgrade east-2" in old.tidemark("promote", site="east", image="before-rejoin",
                                            yes=True, check=False).stderr
    upgrade(old, "east-2")
    wait_until(lambda: old.tidemark("promote", site="east", image="before-rejoin", yes=True),
               "a promotion", 30)
    assert_holds(old, "east", 1)


def test_a_shard_that_was_added_after_its_promotion_does_not_bar_the_old_image(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.start()
    fill(old, "east", 1)
    old.wait_until_replicated()
    for node in NODES[3:]:
        old.processes[node].kill()
    old.tidemark("promote", site="west", yes=True)
    upgrade(old, *NODES)
    wait_until(lambda: old.status("east")["state"] == "fenced", "the east to be fenced")
    wait_until(lambda: reload_with(
        old, '[shards.later]\nhome = { east = "east-0", west = "west-0" }\n'
        'volumes = [{ name = "box", size = "4MiB" }]\n', site="west"), "a reload", 30)
    wait_until(lambda: "later: site east is fenced" in (old.scratch / "east-0.log").read_text(),
               "east to take the config")
    old.kill("west")
    wait_until(lambda: old.tidemark("promote", site="east", image="before-rejoin", yes=True),
               "a promotion", 30)
    assert_holds(old, "east", 1)


def test_a_shard_that_was_added_after_its_promotion_passes_for_no_lost_disk(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.start()
    fill(old, "east", 1)
    old.wait_until_replicated()
    for node in NODES[3:]:
        old.processes[node].kill()
    old.tidemark("promote", site="west", yes=True)
    # Its reload signs no epoch.
    upgrade(old, *NODES[:3], to=BIN.parent / "release-0.2.0/bin/tidemark")
    old.confirm("west")
    assert_holds(old, "west", 1)
    wait_until(lambda: reload_with(
        old, '[[shards.shard-0.volumes]]\nname = "more"\nsize = "4MiB"\n'
        '[shards.later]\nhome = { east = "east-0", west = "west-0" }\n'
        'volumes = [{ name = "box", size = "4MiB" }]\n', site="west"), "a reload", 30)
    upgrade(old, *NODES[:3], "east-0")
    wait_until(lambda: "leading site east" in (old.scratch / "east-0.log").read_text().rpartition(
        "runs on the group's config")[2] and "does not enter epoch 2" in str(old.status("east")),
        "east-0 to lead in the old epoch")
    upgrade(old, *NODES[4:])
    wait_until(lambda: "node-silent" not in old.status("east")["problem_codes"], "all to run")
    wait_until(lambda: old.tidemark("reload", site="west", yes=True), "a signature", 30)
    wait_until(lambda: old.status("east")["state"] == "fenced", "the east to be fenced")
    wait_until(lambda: old.tidemark("salvage", site="east", out=old.scratch / "salvage"),
               "the salvage", 30)
    assert "old or empty" not in str(old.status("east")["problems"])


def lose_disk(group, node):
    group.processes[node].kill()
    group.processes[node].wait()
    shutil.rmtree(tomllib.loads(group.config.read_text())["nodes"][node]["data_dir"])


def await_loss(group, site):
    wait_until(lambda: "old or empty" in str(group.status(site)["problems"]), "the loss")


@pytest.mark.parametrize("is_detached", [False, True])
def test_a_disk_that_it_lost_is_restored_after_the_upgrade(old, is_detached):
    old.init(log_size=SIZE, data_size=SIZE)
    old.add_setting("replication", 'mirrors = "off"')
    old.start()
    fill(old, "east", 1)
    old.wait_until_replicated()
    lose_disk(old, "east-2")
    if is_detached:
        wait_until(lambda: old.tidemark("detach", "shard-2", site="east", yes=True), "a detachment")
    else:
        old.start_node("east-2")
        await_loss(old, "east")
        superblock = old.scratch / "data/east-2/shards/shard-2/superblock"
        wait_until(lambda: b"old or empty" in superblock.read_bytes(), "the loss to be stored")
    upgrade(old, *NODES)
    await_loss(old, "east")
    wait_until(lambda: old.tidemark("restore", site="east", yes=True), "a restore", 30)
    assert_holds(old, "east", 1)


def test_a_site_that_it_promoted_restores_a_disk_beside_the_fenced_one(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.start()
    fill(old, "east", 1)
    old.wait_until_replicated()

    def is_on_every_copy():
        return [shard["is_in_step"] for shard in old.shards("west")] == [True] * 6
    # In 0.1.0 a copy that misses the last commit gets it only from the source.
    while True:
        wait_until(is_on_every_copy, "every copy")
        for node in NODES[3:]:
            old.processes[node].kill()
            old.processes[node].wait()
        time.sleep(1)
        if is_on_every_copy():
            break
        for node in NODES[3:]:
            old.start_node(node)
    old.tidemark("promote", site="west", yes=True)
    upgrade(old, *NODES[:3])
    old.confirm("west")
    assert_holds(old, "west", 1)
    wait_until(lambda: old.tidemark("reload", site="west"), "a signature for the new disk", 30)
    lose_disk(old, "west-1")
    old.start_node("west-1")
    await_loss(old, "west")
    assert "Bring that site back" in old.tidemark("restore", site="west", yes=True,
                                                  check=False).stderr
    upgrade(old, *NODES[3:])
    wait_until(lambda: old.status("east")["state"] == "fenced", "the east to be fenced")
    wait_until(lambda: old.tidemark("restore", site="west", yes=True), "a restore", 30)
    assert_holds(old, "west", 1)


def test_restore_does_not_call_a_cut_recent_whose_age_it_cannot_know(old):
    old.init(log_size=SIZE, data_size=SIZE)
    old.add_setting("replication", 'mirrors = "off"')
    old.start()
    fill(old, "east", 1)
    old.wait_until_replicated()
    lose_disk(old, "east-0")
    upgrade(old, *NODES)
    wait_until(lambda: "tidemark restore" in str(old.status("east")["problems"]), "the loss")
    assert "whose age is not known" in old.tidemark("restore", site="east", check=False).stdout


def test_a_blank_volume_is_read_from_folders_that_were_copied_at_the_upgrade(old):
    old.init(log_size="4MiB", data_size="4MiB")
    old.start()
    fill(old, "east", 1, ["db000.log"])
    old.wait_until_replicated()
    for node in NODES:
        old.processes[node].terminate()
        old.processes[node].wait()
        folder = old.scratch / "data" / node
        run("cp", "-a", folder.rename(old.scratch / f"{node}.old"), folder)
    upgrade(old, *NODES)
    wait_until(lambda: old.status("east")["serving"], "the east to serve")
    assert old.connect("east", "db000.data").pread(SIZE, 0) == bytes(SIZE)
    assert old.connect("east", "db000.log").pread(SIZE, 0) == content("db000.log", 1)


@pytest.mark.parametrize("release", ["release-0.1.0", "release-format-2"])
def test_a_stored_copy_that_missed_a_write_is_found_to_lack_it(group, release):
    group.program = group.command_program = BIN.parent / release / "bin" / "tidemark"
    group.init(log_size=SIZE, data_size=SIZE)
    group.start()
    fill(group, "east", 1)

    def copies_hold(wanted: Callable[[str], bytes]) -> bool:
        files = list(group.scratch.glob("data/*/shards/*/volumes/*"))
        return len(files) == 3 * len(VOLUMES) and all(
            path.read_bytes() == wanted(path.name) for path in files)
    wait_until(lambda: copies_hold(lambda volume: content(volume, 1)), "full copies")
    group.processes["west-0"].terminate()
    group.processes["west-0"].wait()
    for volume in VOLUMES:
        group.connect("east", volume).pwrite(b"missed", SIZE - 6)
    group.wait_until_replicated()
    for node in NODES:
        group.processes[node].terminate()
    for node in NODES:
        group.processes[node].wait()
    upgrade(group, *NODES)
    wait_until(lambda: copies_hold(lambda volume: content(volume, 1)[:-6] + b"missed"),
               "every copy to have the write")
    wait_until(lambda: sum(path.stat().st_size > 0
                           for path in group.scratch.glob("data/*/shards/*/checksums/digests-*"))
               == 3 * len(VOLUMES), "every tree to have its digests")
