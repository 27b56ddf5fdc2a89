"""Snapshots that no key can end."""

import json
import re
import shutil

from config.test_certificates import ask
from harness import Lab, wait_until
from steps import MAIL, edit, remove_table, small_lab


def test_no_order_ends_a_locked_snapshot_early(lab):
    lab.up(hosts=1, databases=2, volume_size="8MiB", standby_nodes=3,
           set=["history.window=1h", "history.interval=250ms", "history.longest_lock=40d"])
    volume = lab.connect("east", "db000.data")
    volume.pwrite(b"early" * 100, 0)
    lab.wait_until_replicated()
    earlier = wait_until(lambda: json.loads(lab.tidemark(
        "drill", "status", site="west", json=True).stdout)["points"], "a point")[-1]["cut"]
    volume.pwrite(b"later" * 100, 0)
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()

    def refusal(*words: str, **options: object) -> str:
        done = lab.tidemark(*words, check=False, **options)
        assert done.returncode == 1, done.stdout
        return done.stderr

    assert "longest_lock" in refusal("snapshot", "create", "held", site="west", lock="41d")
    lab.tidemark("snapshot", "create", "brief", site="west", lock="1s", database="db001")
    lab.tidemark("snapshot", "create", "held", site="west", lock="30d", database="db000")
    lab.kill("west")
    lab.start("west")
    lab.wait()
    for keep_changes in False, True:
        assert "is locked until" in refusal("snapshot", "delete", "held", site="west",
                                            keep_changes=keep_changes)
    wait_until(lambda: lab.tidemark("snapshot", "delete", "brief", site="west"), "a lock's end")
    wait_until(lambda: not lab.tidemark("snapshot", "list", site="west").stderr, "both copies")
    shard = next(iter(lab.status("east")["shards"]))
    key, service = lab.dir / "tls" / "operator", f"history/{shard}".encode()
    state = ask(lab, key, b"\x08\x01\xb0\x01\x01", service)  # A listing, and then a deletion.
    number = re.findall(b"\x0a\x04held\x11(.{8})", state, re.S)[0]
    assert b"is locked" in ask(lab, key, b"\x08\x01\x82\x01\x09\x09" + number, service)

    wait_until(lambda: "which is locked" in refusal("promote", site="west", at=earlier, yes=True),
               "a refusal for the lock")

    text = lab.config.read_text()
    homeless = re.sub(r"(west = ['\"])west-0", r"\1west-2", text)
    homeless = re.sub(r"(?m)^target_copies.*\n", "", homeless).replace(
        "[replication]", "[replication]\ntarget_copies = 1")
    volume.shutdown()
    lab.config.write_text(homeless)
    assert "no copy of" in refusal("reload", site="east", yes=True)
    lab.config.write_text(re.sub(r"\[\[[^]]*\]\]\s*name = .db000\.data.[^[]*", "", text))
    assert "is locked" in refusal("reload", site="east", yes=True)
    lab.stop("west")
    assert "is locked" in refusal("reload", site="east", yes=True)

    lab.config.write_text(text)
    lab.start("west")
    lab.wait()
    lab.promote()
    assert "locked until" in lab.tidemark("snapshot", "list", site="west").stdout


def test_no_reload_removes_a_node_that_has_a_locked_snapshot(lab: Lab) -> None:
    small_lab(lab, hosts=1, volume_size="4MiB", standby_nodes=3)
    lab.connect("east", "db000.data").pwrite(MAIL, 0)
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    lab.tidemark("snapshot", "create", "held", site="west", lock="1d")
    text = lab.config.read_text()
    lab.config.write_text(re.sub(r"west-(\d)", r"west-new\1", text))
    refused = lab.tidemark("reload", site="east", yes=True, check=False)
    assert refused.returncode == 1 and "`tidemark drain west-0` first" in refused.stderr

    lab.config.write_text(text)
    lab.tidemark("drain", "west-1", site="west", yes=True)
    lab.stop("west-1")
    remove_table(lab, "nodes.west-1")
    wait_until(lambda: lab.tidemark("reload", site="east", yes=True), "the removal")
    assert "locked until" in lab.tidemark("snapshot", "list", site="west").stdout


def test_a_node_that_was_away_takes_a_removal_from_before_a_lock(lab: Lab) -> None:
    small_lab(lab, hosts=2, volume_size="4MiB", no_start=True)
    edit(lab, r"""east = ['"]east-1['"]""", 'east = "east-0"')  # Its absence holds nothing up.
    lab.start("all")
    lab.wait()
    wait_until(lambda: "runs on the group's config 1" in lab.log("east-1"), "the first config")
    lab.kill("east-1")
    edit(lab, r'\[\[shards\.\w+\.volumes\]\]\nname = "db000.log"\n(\w.*\n)*', "")
    wait_until(lambda: lab.tidemark("reload", site="east", yes=True), "the removal")
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    lab.tidemark("snapshot", "create", "held", site="west", lock="1d")
    shutil.copy(lab.dir / "data/east-0/decrees", lab.dir / "data/east-1")  # It hears of that first.
    lab.start("east-1")
    wait_until(lambda: re.search("runs on the group.s config [2-9]", lab.log("east-1")), "the next")
