"""A deposed site's salvage and last image, when the group has changed around them."""

import pytest

from harness import Lab, wait_until

SHARD = """[shards.extra]
home = { east = "east-0", west = "west-0" }
volumes = [{ name = "box", size = "4MiB" }]"""
VOLUMES = """[[shards.mbx001.volumes]]
name = "db001.more"
size = "4MiB"
[[shards.mbx001.volumes]]
name = "box"
size = "4MiB\""""


def fail_over_and_add(lab: Lab, lines: str) -> None:
    lab.up(databases=2, volume_size="4MiB")
    lab.connect("east", "db001.data").pwrite(b"east", 0)
    lab.kill("east-0", "east-1")
    lab.promote()
    lab.config.write_text(f"{lab.config.read_text()}\n{lines}\n")
    lab.tidemark("reload", site="west")
    lab.start("east")
    wait_until(lambda: all("runs on the group's config 2" in lab.log(node)
                           for node in ("east-0", "east-1")), "east to take the config")
    lab.wait_for_status("east", state="fenced")


def test_salvage_needs_no_shard_that_was_added_since(lab: Lab) -> None:
    fail_over_and_add(lab, SHARD)
    wait_until(lambda: "extra" not in str(lab.status("east")["problems"]), "no complaint", 20)
    wait_until(lambda: lab.tidemark("salvage", site="east", out=lab.scratch / "out"), "a salvage")
    lab.kill("east-0")
    assert lab.tidemark("salvage", site="east", out=lab.scratch / "out", check=False).returncode


def test_the_image_from_before_a_rejoin_serves_a_database_that_gained_a_volume(lab: Lab) -> None:
    fail_over_and_add(lab, VOLUMES)
    lab.kill("west")
    wait_until(lambda: "will be withheld: box." in lab.tidemark(
        "promote", site="east", image="before-rejoin", check=False).stdout, "the plan", 20)
    lab.promote("east", image="before-rejoin")
    assert lab.connect("east", "db001.data").pread(4, 0) == b"east"
    lab.tidemark("reload", site="east")
    assert {"db001.more", "box@stale"} <= lab.exports("east").keys()


@pytest.mark.parametrize("has_rejoined", [False, True])
def test_the_image_from_before_a_rejoin_needs_no_second_detach(lab: Lab,
                                                               has_rejoined: bool) -> None:
    lab.up(hosts=3, databases=3, volume_size="4MiB", set="replication.mirrors=off")
    lab.connect("east", "db002.data").pwrite(b"east", 0)
    lab.kill("east-2")
    wait_until(lambda: lab.status("west")["left_behind"], "east-2 to be left behind")
    lab.tidemark("detach", site="east", yes=True)
    lab.wait_until_replicated()
    lab.kill("east-0", "east-1")
    lab.promote()
    lab.tidemark("attach", site="west", yes=True)
    lab.start("east-0", "east-1")
    lab.wait_for_status("east", state="fenced")
    if has_rejoined:
        lab.tidemark("rejoin", site="east", yes=True, no_wait=True)
    lab.kill("west")
    said = wait_until(lambda: lab.promote("east", image="before-rejoin"), "a promotion", 20)
    assert "will be withheld: db002.data, db002.log" in said.stdout
    lab.start("east-2")
    wait_until(lambda: "db002.data@stale" in lab.exports("east"), "db002")
    wait_until(lambda: lab.tidemark("attach", "db002", site="east", yes=True), "attach")
    assert lab.connect("east", "db002.data").pread(4, 0) == b"east"
