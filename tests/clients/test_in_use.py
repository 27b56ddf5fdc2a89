"""Commands that would take a disk from a client say so first."""

import json
import re

import nbd
import pytest

from drills import connect, start_drill
from harness import wait_until


def test_switchover_lists_the_exports_in_use_and_needs_yes(lab):
    lab.up()
    client = lab.connect("east", "db001.log")
    refused = lab.tidemark("switchover", site="west", check=False)
    assert refused.returncode == 1 and refused.stderr.endswith("--yes\n  east-1: db001.log\n")
    client.pwrite(b"still mine", 0)

    listed = json.loads(lab.tidemark("exports", site="east", json=True, node="east-1").stdout)
    assert {one["database"] for one in listed} == {"db001", "db003"}
    assert [one["export"] for one in listed if one["in_use"]] == ["db001.log"]

    lab.tidemark("switchover", site="west", yes=True)
    reader = lab.connect("west", "db001.log")
    assert reader.pread(10, 0) == b"still mine"
    reader.shutdown()
    lab.tidemark("switchover", site="east")


def test_drill_start_does_not_end_a_drill_that_is_in_use(lab):
    lab.up(set=["history.window=1h", "history.interval=250ms"])
    started = lab.tidemark("drill", "start", site="west").stdout
    backup = nbd.NBD()
    backup.connect_uri(started.split()[1])
    assert lab.tidemark("drill", "start", site="west").stdout == started
    assert lab.status("west")["drill"] and not lab.status("east")["drill"]
    cut = started.split("drill-")[1].split("/")[0].split(".")[0]

    def has_a_later_point() -> bool:
        last = lab.tidemark("drill", "status", site="west").stdout.splitlines()[-1].split()
        return last[0][0].isdigit() and int(last[2]) > int(cut)
    wait_until(has_a_later_point, "a later point of the history")

    refused = lab.tidemark("drill", "start", site="west", at="0s ago", check=False)
    assert refused.returncode == 1 and f"/{started.split()[0]}" in refused.stderr
    backup.pread(512, 0)
    assert lab.tidemark("drill", "start", site="west", at="0s ago", yes=True).stdout != started
    with pytest.raises(nbd.Error):
        backup.pread(512, 0)


def test_status_after_a_failover_says_what_is_served(lab):
    lab.up()
    lab.kill("east")
    lab.promote("west")
    checked = lab.tidemark("status", "--check", site="west", check=False).stdout
    assert checked.startswith("CRITICAL: Site west serves all 4 databases, with no standby.")
    lab.kill("west-1")
    assert "serves 2 of 4 databases, but NOT db001, db003" in lab.tidemark(
        "status", site="west", check=False).stdout


def test_status_names_the_databases_that_are_down_and_uses_no_design_words(lab):
    lab.up(hosts=3, databases=15, set="replication.mirrors=on")
    lab.wait_until_replicated()
    lab.stop("east-1")

    def said(site: str, **options: object) -> str:
        return lab.tidemark("status", site=site, **options).stdout
    wait_until(lambda: said("east").startswith(
        "Site east is the source, and serves 10 of 15 databases, but NOT db001, db004, db007 and 2"
        " more. A failover"), "the headline")
    assert "db001, db004, db007, db010, db013\n" in said("east", all=True)
    assert "standby, in epoch 1" in said("west") and lab.status("west")["role"] == "target"
    texts = [said("east", all=True), said("west", all=True)]

    lab.start("east-1")
    lab.wait_for_status("east", serving=True)
    lab.promote("west")
    lab.wait_for_status("east", state="fenced")
    assert "`tidemark rejoin`" in said("east")
    texts += [said("east", all=True), *map(lab.log, ["east-0", "east-1", "east-2", "west-0"])]
    assert re.findall("vouch|seal|target|exposed|'admin'", "".join(texts[:3])) == []
    assert re.findall("vouch|seal|target", "".join(texts)) == []


def test_a_shard_that_cannot_open_a_volume_is_named_with_that_cause_alone(lab):
    lab.up(hosts=3, set="replication.mirrors=on")
    lab.wait_until_replicated()
    lab.stop("east-0")
    file = lab.volume_file("east-0", "mbx000", "db000.log")
    file.unlink()
    file.mkdir()
    lab.start("east-0")

    def has_only_its_cause() -> bool:
        status = lab.status("east")
        assert status["unserved_databases"] == ["db000", "db003"]
        assert [line for line in status["problems"] if "mbx000" in line] == [
            f"mbx000: cannot open {file}: Is a directory"]
        return True
    wait_until(has_only_its_cause, "the cause")


def test_a_volume_is_not_removed_under_a_client_of_its_drill(lab):
    lab.up(volume_size="16MiB")
    client = connect(start_drill(lab)["db000.data"])
    entry = '[[shards.mbx000.volumes]]\nname = "db000.data"\nsize = "16MiB"\n'
    lab.config.write_text(lab.config.read_text().replace(entry, ""))
    refused = lab.tidemark("reload", site="east", yes=True, check=False)
    assert refused.returncode == 1 and "still has volume db000.data open" in refused.stderr
    assert client.pread(1, 0) == bytes(1)
