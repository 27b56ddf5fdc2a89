"""Open bugs of changing the group, and of the handovers that a change or a rejoin bars."""

import shutil
import time

from drills import write_and_replicate
from expected import may_show, promise, shows
from harness import Lab, run, wait_until
from steps import (LOCAL_COPIES, MAIL, MIB, edit, is_served_by, remove_table, small_lab,
                   without_database)

BOX = '\n[[shards.{}.volumes]]\nname = "box"\nsize = "2MiB"\n'


def add_shard(lab: Lab, name: str) -> None:
    with lab.config.open("a") as config:
        config.write(f'\n[shards.{name}]\nhome = {{ east = "east-0", west = "west-1" }}\n'
                     + BOX.format(name))


def await_export(lab: Lab, volume: str, seconds: int) -> None:
    wait_until(lambda: run("nbdinfo", "--size", lab.exports("east").get(volume)), volume, seconds)


@shows("N37: reload removes a host that serves another's shard, and strands it.")
def test_a_reload_does_not_remove_the_host_of_a_moved_shard(lab: Lab) -> None:
    small_lab(lab, hosts=4, set="replication.source_copies=2")
    lab.wait_until_movable()
    lab.tidemark("move", "east-0", site="east", yes=True)
    lab.wait_until_movable()
    lab.stop("east-1")
    without_database(lab, "db001")
    remove_table(lab, "shards.mbx001")
    remove_table(lab, "nodes.east-1")
    reloaded = lab.tidemark("reload", site="east", yes=True, check=False)
    with promise():
        assert "mbx000" in reloaded.stderr or lab.status("east")["shards"]["mbx000"]["serving"]


@may_show("N38: a dead host's shard is never handed over after a volume's removal.")
def test_a_shard_that_lost_a_volume_while_its_host_was_dead_is_handed_over(lab: Lab) -> None:
    small_lab(lab, databases=6, set="replication.source_copies=2")
    lab.wait_until_movable()
    lab.kill("east-0")
    time.sleep(2)
    without_database(lab, "db003")
    lab.tidemark("reload", site="east", yes=True, check=False)
    with promise():
        wait_until(lambda: is_served_by(lab, "east-1"), "the handover", 30)


@shows("N38: a dead host's shard is never handed over, for a reason that has ended.")
def test_a_host_that_died_before_the_rejoin_is_handed_over_after_it(lab: Lab) -> None:
    small_lab(lab, standby_nodes=3, set=LOCAL_COPIES)
    lab.kill("east")
    lab.promote()
    lab.connect("west", "db000.log").pwrite(MAIL, 0)
    owner = lab.wait_for_status("west", mirrored_shards=3)["shards"]["mbx000"]["node"]
    lab.kill(owner)
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    wait_until(lambda: lab.tidemark("rejoin", site="east", yes=True, without_node=owner), "rejoin")
    lab.wait_until_replicated("east")
    with promise():
        lab.wait_for_status("west", timeout=20, unserved_databases=[])


@shows("N42: with local copies and no link, a shard that a reload adds does not serve.")
def test_a_new_shard_serves_while_the_standby_is_down(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    lab.wait_until_movable()
    lab.kill("west-0", "west-1")
    add_shard(lab, "new")
    assert "add shard new" in lab.tidemark("reload", site="east", check=False).stdout
    with promise():
        await_export(lab, "box", 10)


@shows("N42: a shard that is added under a removed one's name passes for a lost disk.")
def test_a_shard_that_is_added_again_serves(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    write_and_replicate(lab, MAIL, volume="db001.data")
    lab.wait_until_movable()
    without_database(lab, "db001")
    remove_table(lab, "shards.mbx001")
    lab.tidemark("reload", site="east", yes=True)
    lab.wait_until_replicated()
    add_shard(lab, "mbx001")
    reloaded = lab.tidemark("reload", site="east", check=False)
    if "nothing was changed" not in reloaded.stderr:
        with promise():
            await_export(lab, "box", 10)


@shows("N43: the manual's change of path is not taken for an adopted volume.")
def test_an_adopted_volume_takes_a_new_path(lab: Lab) -> None:
    small_lab(lab, no_start=True)
    old, new = lab.scratch / "old.img", lab.scratch / "new.img"
    old.write_bytes(bytes(2 * MIB))
    with lab.config.open("a") as config:
        config.write(BOX.format("mbx001") + f'paths = {{ east-1 = "{old}" }}\n')
    lab.start("all")
    lab.wait()
    lab.stop("east-1")
    shutil.copy(old, new)
    edit(lab, "old.img", "new.img")
    lab.tidemark("reload", site="east")
    lab.start("east-1")
    await_export(lab, "box", 60)
    with promise():
        write_and_replicate(lab, MAIL, volume="box")
        wait_until(lambda: new.read_bytes().startswith(MAIL), "the new path to be used", 10)


@shows("N48: a reload without --yes gives up every local copy.")
def test_giving_up_the_local_copies_needs_yes(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    lab.wait_until_movable()
    edit(lab, r"source_copies = .*\n", "")
    with promise():
        assert "--yes" in lab.tidemark("reload", site="east", check=False).stderr


@shows("N66: reload takes a new address for a running node without --yes.")
def test_a_running_node_does_not_get_a_new_address_unasked(lab: Lab) -> None:
    small_lab(lab)
    host = lab.members()["east-1"]["address"]
    edit(lab, f"{host}:7400", f"{host}:7410")
    with promise():
        assert "nothing was changed" in lab.tidemark("reload", site="east", check=False).stderr


@shows("N52: a config between 1.5 and 4 MiB can never be applied.")
def test_a_large_config_is_applied_or_refused_by_a_dry_run(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    notes = f"# {'x' * 97}\n" * 17000
    edit(lab, r"\[replication\]\n", f'{notes}[replication]\nbandwidth_cap = "200 MB/s"\n')
    if lab.tidemark("reload", site="east", dry_run=True, check=False).returncode != 1:
        with promise():
            lab.tidemark("reload", site="east")


@shows("K27: two loop devices on one file are taken for two volumes.")
def test_two_loop_devices_on_one_file_are_refused(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    image = lab.scratch / "box.img"
    image.write_bytes(bytes(2 * MIB))
    loops = [run("losetup", "--find", "--show", image).stdout.strip() for _ in range(2)]
    try:
        with lab.config.open("a") as config:
            for name, loop in zip(("one", "two"), loops):
                config.write(BOX.format("mbx000").replace("box", name)
                             + f'paths = {{ east-0 = "{loop}" }}\n')
        reloaded = lab.tidemark("reload", site="east", check=False)
    finally:
        run("losetup", "--detach", *loops)
    with promise():
        assert "nothing was changed" in reloaded.stderr
