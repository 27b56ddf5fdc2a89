"""A reload is judged by where the shards are now, and asks before it gives anything up."""

import json
import os
import shutil

from drills import next_point, write_and_replicate
from harness import Lab, run, wait_until
from steps import (BLOCK, HISTORY, LOCAL_COPIES, MAIL, edit, remove_table, small_lab,
                   without_database)

BOX = '\n[[shards.{}.volumes]]\nname = "box"\nsize = "2MiB"\n'


def add_shard(lab: Lab, name: str) -> None:
    with lab.config.open("a") as config:
        config.write(f'\n[shards.{name}]\nhome = {{ east = "east-0", west = "west-1" }}\n'
                     + BOX.format(name))


def await_export(lab: Lab, volume: str) -> None:
    wait_until(lambda: run("nbdinfo", "--size", lab.exports("east").get(volume)), volume)


def refusal(lab: Lab, *flags: str) -> str:
    reloaded = lab.tidemark("reload", *flags, site="east", check=False)
    assert reloaded.returncode != 0 and "nothing was changed" in reloaded.stderr
    return str(reloaded.stderr)


def test_a_reload_does_not_remove_the_host_of_a_moved_shard(lab: Lab) -> None:
    small_lab(lab, hosts=4, set="replication.source_copies=2")
    lab.wait_until_movable()
    lab.tidemark("move", "east-0", site="east", yes=True)
    lab.wait_until_movable()
    lab.stop("east-1")
    without_database(lab, "db001")
    remove_table(lab, "shards.mbx001")
    remove_table(lab, "nodes.east-1")
    assert "mbx000" in refusal(lab, "--yes")


def test_a_removed_shards_name_is_not_given_to_another_host(lab: Lab) -> None:
    small_lab(lab, set="replication.source_copies=2")
    write_and_replicate(lab, MAIL, volume="db001.data")
    lab.wait_until_movable()
    without_database(lab, "db001")
    remove_table(lab, "shards.mbx001")
    wait_until(lambda: lab.tidemark("reload", site="east", yes=True), "the client to be gone")
    lab.wait_until_replicated()
    add_shard(lab, "mbx001")
    assert "another name" in refusal(lab)
    edit(lab, "mbx001", "other")
    lab.tidemark("reload", site="east")
    await_export(lab, "box")


def test_no_file_is_adopted_on_a_node_without_its_shard(lab: Lab) -> None:
    small_lab(lab, hosts=2, set="replication.target_copies=1")
    with lab.config.open("a") as config:
        config.write(BOX.format("mbx000") + f'paths = {{ east-1 = "{lab.scratch}/box.img" }}\n')
    assert "has no copy of shard mbx000" in refusal(lab)


def test_giving_up_the_local_copies_needs_yes(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    lab.wait_until_movable()
    edit(lab, r"source_copies = .*\n", "")
    assert "--yes" in refusal(lab)


def test_a_running_node_does_not_get_a_new_address_unasked(lab: Lab) -> None:
    small_lab(lab)
    host = lab.members()["east-1"]["address"]
    edit(lab, f"{host}:7400", f"{host}:7410")
    assert "--yes" in refusal(lab)


def test_a_point_that_has_lost_a_volume_is_withheld(lab: Lab) -> None:
    small_lab(lab, hosts=2, set=HISTORY)
    point = next_point(lab)
    edit(lab, r'\[\[shards\.\w+\.volumes\]\]\nname = "db000.log"\nsize = "\w+"\n', "")
    lab.tidemark("reload", site="east", yes=True)
    lab.wait_until_replicated()
    promoted = json.loads(lab.promote(at=point, json=True).stdout)
    assert promoted["withheld_volumes"] == ["db000.data"]


def test_an_adopted_volume_takes_a_new_path(lab: Lab) -> None:
    small_lab(lab, no_start=True)
    old, new = lab.scratch / "old.img", lab.scratch / "new.img"
    old.write_bytes(bytes(2 << 20))
    with lab.config.open("a") as config:
        config.write(BOX.format("mbx001") + f'paths = {{ east-1 = "{old}" }}\n')
    lab.start("all")
    lab.wait()
    lab.stop("east-1")
    shutil.copy(old, new)
    edit(lab, "old.img", "new.img")
    lab.tidemark("reload", site="east")
    lab.start("east-1")
    await_export(lab, "box")
    write_and_replicate(lab, MAIL, volume="box")
    wait_until(lambda: new.read_bytes().startswith(MAIL), "the new path to be used")


def test_a_new_shard_serves_while_the_standby_is_down(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    lab.wait_until_movable()
    lab.kill("west-0", "west-1")
    add_shard(lab, "new")
    assert "add shard new" in lab.tidemark("reload", site="east").stdout
    await_export(lab, "box")


def test_a_shard_is_removed_only_once_its_last_writes_are_in_both_sites(lab: Lab) -> None:
    small_lab(lab, hosts=1, journal_size="64MiB", bandwidth_cap="1MB/s")
    rest, image = lab.config.read_text(), lab.scratch / "box.img"
    image.write_bytes(bytes(2 << 20))
    add_shard(lab, "old")
    with lab.config.open("a") as config:
        config.write(f'database = "db000"\npaths = {{ east-0 = "{image}" }}\n')
    lab.tidemark("reload", site="east")
    lab.wait_for_status("west", unprotected_volumes=[])
    mail = os.urandom(2 << 20)
    box = lab.connect("east", "box")
    box.pwrite(mail, 0)
    box.shutdown()
    lab.connect("east", "db000.data").pwrite(os.urandom(2 << 20) + MAIL, 0)
    lab.config.write_text(rest)
    wait_until(lambda: lab.tidemark("reload", site="east", yes=True), "the client to be gone")
    assert image.read_bytes() == mail
    lab.kill("east")
    lab.promote()
    assert lab.connect("west", "db000.data").pread(len(MAIL), 2 << 20) == MAIL


def test_an_added_volume_bars_no_rollback(lab: Lab) -> None:
    small_lab(lab, hosts=1, set=HISTORY)
    write_and_replicate(lab, MAIL)
    lab.tidemark("snapshot", "create", "good", site="west")
    point = next_point(lab)
    write_and_replicate(lab, b"damage")
    with lab.config.open("a") as config:
        config.write(BOX.format("mbx000") + 'database = "db000"\n')
    lab.tidemark("reload", site="east")
    lab.wait_for_status("east", unprotected_volumes=[])
    lab.tidemark("rollback", "db000", site="east", at=point, yes=True)
    assert lab.connect("east", "db000.data").pread(len(MAIL), 0) == MAIL

    write_and_replicate(lab, b"damage", volume="box")
    lab.wait_for_status("east", unprotected_volumes=[])
    lab.tidemark("switchover", site="west", yes=True)
    lab.tidemark("rollback", "db000", site="west", to="good", yes=True)
    assert lab.connect("west", "box").pread(512, 0) == bytes(512)


def test_a_shard_that_is_removed_without_the_link_leaves_current_files(lab: Lab) -> None:
    small_lab(lab, hosts=2)
    file = lab.volume_file("east-1", "mbx001", "db001.data")
    lab.isolate_source()
    volume = lab.connect("east", "db001.data")
    volume.pwrite(MAIL, 0)
    volume.shutdown()
    without_database(lab, "db001")
    remove_table(lab, "shards.mbx001")
    wait_until(lambda: lab.tidemark("reload", site="east", yes=True), "the client to be gone")
    assert file.read_bytes().startswith(MAIL)


def test_a_stopped_host_is_not_removed_with_stale_files(lab: Lab) -> None:
    small_lab(lab, hosts=2, set="replication.target_copies=1")
    file = lab.volume_file("east-1", "mbx001", "db001.data")
    lab.isolate_source()
    lab.connect("east", "db001.data").pwrite(MAIL, 0)
    lab.stop("east-1")
    without_database(lab, "db001")
    remove_table(lab, "shards.mbx001")
    remove_table(lab, "nodes.east-1")
    wait_until(lambda: lab.tidemark("reload", site="east", yes=True), "the removal", 15)
    assert file.read_bytes()[:BLOCK] == MAIL
