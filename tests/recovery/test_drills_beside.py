"""A drill keeps its writes beside other work."""

import json
import re
from pathlib import Path

import pytest

from deployment import Deployment
from drills import connect, next_point, start_drill, write_and_replicate
from harness import BIN, Lab, wait_until
from steps import BLOCK, MAIL, edit, small_lab
from upgrade.test_rollback_upgrade import RELEASED, upgrade


def test_a_drill_outlasts_a_restore_at_the_source(lab: Lab) -> None:
    small_lab(lab, hosts=2)
    write_and_replicate(lab, b"older")
    uri = start_drill(lab)["db000.data"]
    drill = connect(uri)
    drill.pwrite(MAIL, 0)
    lab.wipe("east-0")
    lab.start("east-0")
    wait_until(lambda: "disk-lost" in lab.status("east")["problem_codes"], "the loss to show")
    lab.tidemark("restore", site="east", yes=True)
    write_and_replicate(lab, b"newer")
    lab.wait_until_on_every_copy()
    assert drill.pread(BLOCK, 0) == connect(uri).pread(BLOCK, 0) == MAIL


def test_a_reload_discards_a_drills_writes_only_if_it_must_and_with_yes(lab: Lab) -> None:
    small_lab(lab, hosts=1, set=["history.window=1h", "history.view_size=1GiB"])
    drill = connect(start_drill(lab)["db000.data"])
    drill.pwrite(MAIL, 0)
    edit(lab, 'view_size = "1GiB"', 'view_size = "2GiB"')
    lab.tidemark("reload", site="east")
    write_and_replicate(lab, b"newer")
    edit(lab, 'size = "16MiB"', 'size = "32MiB"')
    refused = lab.tidemark("reload", site="east", check=False)
    assert refused.returncode == 1 and "end the drill of shard mbx000" in refused.stdout
    assert drill.pread(BLOCK, 0) == MAIL
    lab.tidemark("reload", site="east", yes=True)
    assert "its drill ended: a reload" in lab.tidemark("drill", "status", site="west").stderr


def test_a_drill_on_a_node_that_is_cut_off_is_given_up_only_with_yes(lab: Lab) -> None:
    small_lab(lab, hosts=2)
    uri = start_drill(lab)["db000.data"]
    connect(uri).pwrite(MAIL, 0)
    lab.isolate("west-0" if "west-0" in uri else "west-1")
    lab.wait_until_replicated()
    for verb in "start", "stop":
        refused = lab.tidemark("drill", verb, site="west", check=False)
        assert refused.returncode == 1 and "--yes" in refused.stderr
    lab.tidemark("drill", "stop", site="west", yes=True, check=False)
    assert connect(start_drill(lab)["db000.data"]).pread(BLOCK, 0) == bytes(BLOCK)


@pytest.mark.parametrize("remover", [RELEASED, BIN / "tidemark"], ids=["0.2.0", "this"])
def test_no_command_takes_a_point_without_a_removed_volume_for_whole(
        group: Deployment, remover: Path) -> None:
    group.program = group.command_program = remover
    group.init()
    group.add_setting("history", 'window = "5min"\ninterval = "1s"')
    index = 'volumes = [{ name = "db000.index", size = "1MiB" }]'
    tables = re.findall(r"shards\.[\w-]+", (group.dir / "operator" / "cluster.toml").read_text())
    group.add_setting(tables[0], index)
    group.start()
    point = next_point(group)
    group.config.write_text(group.config.read_text().replace(index, ""))
    group.tidemark("reload", site="east", yes=True)
    upgrade(group)
    wait_until(lambda: group.status("east")["serving"], "the east to serve")
    group.wait_until_replicated()
    drill = group.tidemark("drill", "start", site="west", at=point, json=True)
    assert json.loads(drill.stdout).get("removed_volumes") == ["db000.index"]
    group.tidemark("snapshot", "create", "then", site="west", at=point)
    for refused in (
            group.tidemark("snapshot", "exports", "then", site="west", check=False),
            group.tidemark("rollback", "db000", site="east", to="then", yes=True, check=False)):
        assert refused.returncode == 1 and "then had volume db000.index" in refused.stderr
    promoted = group.tidemark("promote", site="west", at=point, yes=True, json=True)
    databases = ["db000", "db001", "db002"] if remover == RELEASED else ["db000"]
    assert json.loads(promoted.stdout)["withheld_volumes"] == [
        f"{database}.{kind}" for database in databases for kind in ("data", "log")]


def test_no_second_drill_starts_after_the_other_copy_restarts(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.wait_until_on_every_copy()
    uri = start_drill(lab)["db000.data"]
    connect(uri).pwrite(MAIL, 0)
    runner, other = ("west-0", "west-1") if "west-0" in uri else ("west-1", "west-0")
    lab.kill(other)
    lab.start(other)
    lab.wait_until_on_every_copy()
    lab.isolate(runner)
    lab.wait_until_replicated()
    done = lab.tidemark("drill", "start", site="west", check=False)
    assert done.returncode == 1


def test_no_drill_starts_where_every_copy_hangs(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, disks="ext4", disk_size="512MiB")
    lab.tidemark("snapshot", "create", "kept", site="west")
    lab.slow("west-0", disk="hung")
    try:
        lab.connect("east", "db000.data").pwrite(MAIL, 0)
        wait_until(lambda: "its disk hangs" in str(lab.status("west")), "the hang to show")
        done = lab.tidemark("drill", "start", site="west", snapshot="kept", check=False)
        assert done.returncode == 1
    finally:
        lab.slow("west-0")


def test_the_plan_of_a_restore_names_the_drill_that_it_ends(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    write_and_replicate(lab, b"older")
    lab.wipe("east-0")
    lab.start("east-0")
    wait_until(lambda: "disk-lost" in lab.status("east")["problem_codes"], "the loss to show")
    edit(lab, 'size = "16MiB"', 'size = "32MiB"')
    lab.tidemark("reload", site="east", check=False)
    connect(wait_until(lambda: start_drill(lab), "a drill")["db000.data"]).pwrite(MAIL, 0)
    plan = lab.tidemark("restore", site="east", yes=True).stdout
    wait_until(lambda: "its drill ended" in lab.tidemark("drill", "status", site="west").stderr,
               "the drill to end")
    assert "end the drill of shard mbx000" in plan


def test_a_removed_volume_counts_for_its_database_of_then(lab: Lab) -> None:
    small_lab(lab, hosts=2, set=["history.window=4min", "history.interval=500ms"])
    together = next_point(lab)
    edit(lab, '"db000.log"', '"db000.log"\ndatabase = "retired"')
    lab.tidemark("reload", site="east", yes=True)
    apart = next_point(lab)
    edit(lab, r'\[\[shards\.\w+\.volumes\]\]\nname = "db000.log"\n(\w.*\n)*', "")
    edit(lab, '"db000.data"', '"db000.data"\ndatabase = "mail"')
    lab.tidemark("reload", site="east", yes=True)
    lab.wait_until_replicated()
    assert "not whole" not in lab.tidemark("drill", "start", site="west", at=apart).stderr
    promoted = json.loads(lab.promote(at=together, json=True).stdout)
    assert promoted["withheld_volumes"] == ["db000.data"]


def test_a_point_of_a_backlog_goes_by_the_databases_of_then(lab: Lab) -> None:
    small_lab(lab, hosts=2, set=["history.window=4min", "history.interval=500ms"])
    next_point(lab)
    lab.link("down")

    def newest_cut() -> int:
        nodes = json.loads(lab.tidemark("status", site="east", json=True, details=True).stdout)
        return max(int(node["cuts"]["highest_number"]) for node in nodes["nodes"].values())
    cut_off = newest_cut()
    wait_until(lambda: newest_cut() > cut_off + 50, "a backlog of cuts")
    before_the_reload = newest_cut()
    edit(lab, '"db000.log"', '"db000.log"\ndatabase = "retired"')
    lab.tidemark("reload", site="east", yes=True)
    lab.link("up")
    lab.wait_until_replicated()
    edit(lab, r'\[\[shards\.\w+\.volumes\]\]\nname = "db000.log"\n(\w.*\n)*', "")
    lab.tidemark("reload", site="east", yes=True)
    listed = json.loads(lab.tidemark("drill", "status", site="west", json=True).stdout)["points"]
    cuts = [point["cut"] for point in listed if cut_off < point["cut"] <= before_the_reload]
    promoted = json.loads(lab.promote(at=cuts[0], json=True).stdout)
    assert promoted["withheld_volumes"] == ["db000.data"]


def test_a_drill_that_a_restart_has_ended_bars_no_later_one(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.wait_until_on_every_copy()
    start_drill(lab)
    for node in "west-0", "west-1":
        lab.kill(node)
        lab.start(node)
        lab.wait_until_on_every_copy()
    lab.kill("west-0")
    lab.wait_until_replicated()
    start_drill(lab)


def test_a_drill_lists_no_volume_that_was_added_after_its_point(lab: Lab) -> None:
    small_lab(lab, hosts=1, set=["history.window=4min", "history.interval=500ms"])
    before = next_point(lab)
    added = '\n[[shards.mbx000.volumes]]\nname = "db000.more"\nsize = "2MiB"\n'
    lab.config.write_text(lab.config.read_text() + added)
    lab.tidemark("reload", site="east")
    lab.wait_for_status("west", unprotected_volumes=[])
    after = next_point(lab)
    assert sorted(start_drill(lab, at=before)) == ["db000.data", "db000.log"]
    listed = lab.tidemark("drill", "exports", site="west")
    assert "db000.more" not in listed.stdout and "lacks volume db000.more" in listed.stderr
    assert connect(start_drill(lab, at=after)["db000.more"]).pread(1, 0) == bytes(1)
