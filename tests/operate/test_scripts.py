"""What a script gets of each command: one JSON document, and the exit code of its outcome."""

import json
import os
import re
import subprocess
from pathlib import Path
from typing import Any

import nbd

from harness import BIN, Lab, run, wait_until
from harness.programs import words
from manual import DOCS, ROOT, sections
from recovery.test_verify import SPOT, flip

EXIT_CODES = {"done": 0, "failed": 1, "needs-yes": 1, "differs": 2, "bad-usage": 3,
              "warning": 1, "critical": 2, "unknown": 3}
MAIL = b"mail" * 1024


def report(outcome: str, *arguments: object, **options: object) -> Any:
    done = subprocess.run(words(BIN / "tidemark", *arguments, json=True, **options),
                          stdin=subprocess.DEVNULL, capture_output=True)
    assert done.returncode == EXIT_CODES[outcome] and done.stdout.count(b"\n") == 1, done
    document = json.loads(done.stdout)
    if isinstance(document, dict):
        assert document["outcome"] == outcome, done
        assert document["error"] or outcome not in ("failed", "needs-yes", "bad-usage")
    return document


def ask(lab: Lab, site: str, line: str, outcome: str = "done", **options: object) -> Any:
    return report(outcome, *line.split(), site=site, config=lab.config, **options)


def wait_for_code(lab: Lab, site: str, code: str) -> None:
    wait_until(lambda: code in lab.status(site)["problem_codes"], f"{code} at {site}")


def commands(*above: str) -> list[tuple[str, ...]]:
    _, _, listed = run(BIN / "tidemark", *above, "--help").stdout.partition("Subcommands:\n")
    names = [line.split()[0] for line in listed.split("\n\n")[0].splitlines() if line[2:3].strip()]
    return [leaf for name in names for leaf in commands(*above, name)] or [above]


def test_each_problem_code_has_a_name_and_a_section_of_the_runbook() -> None:
    (table,) = ROOT.glob("src/**/status/problem.cc")
    names = dict(re.findall(r'\{(k\w+), "(.*?)"\}', table.read_text()))
    codes = re.findall(r"^  (k\w+),", table.with_name("problem_code.h").read_text(), re.M)
    assert names["kDiskFull"] == "disk-full" and names.keys() == set(codes)
    assert set(names.values()) - sections(DOCS / "runbook.md").keys() == set()


def test_a_wrong_command_line_is_refused_in_json() -> None:
    assert ("snapshot", "create") in commands()
    for command in [*commands(), ("stauts",)]:
        report("bad-usage", *command, "--nonsense")
    assert "nowhere" in report("failed", "promote", site="west", config="/nowhere")["error"]
    assert report("unknown", "status", "--check", site="west", config="/nowhere")["error"]


def test_a_users_text_stays_text(tmp_path: Path) -> None:
    folder = tmp_path / 'a "{}" \\ %s\né'
    made = report("done", "init", dir=folder, group="mail", source_hosts="127.0.0.1",
                  source_etcd="127.0.0.1", standby_hosts="127.0.0.2", standby_etcd="127.0.0.2",
                  databases="007", log_size="1MiB", data_size="1MiB")
    assert made["dir"] == str(folder) and made["nodes"] == ["east-0", "west-0"]
    assert Path(made["config"]).exists()
    assert report("done", "certs", "renew", dir=folder, days=9)["days"] == 9
    assert "/\ufffd" in report("failed", "doctor", config=os.fsdecode(b"/\xff"))["error"]


def test_everyday_commands(lab: Lab) -> None:
    lab.up(set=["history.window=1h", "history.interval=250ms"])
    status = ask(lab, "west", "status --check", "critical", max_lag="1ms")
    assert status["health_code"] == "lag-high"
    assert {one["volume"]: one["uri"] for one in ask(lab, "east", "exports")} == lab.exports("east")
    assert ask(lab, "east", "config")["text"] == lab.config.read_text()
    assert ask(lab, "east", "limit 90MB/s")["cap_bytes_per_second"] == 90_000_000
    checks = json.loads(lab.tidemark("doctor", json=True, check=False).stdout)["checks"]
    assert "ok" in {one["verdict"] for one in checks} <= {"ok", "WARN", "FAIL"}
    ask(lab, "east", "confirm", "needs-yes")
    ask(lab, "west", "confirm --yes", "failed")
    ask(lab, "east", "confirm --yes")

    assert ask(lab, "east", "reload --dry-run")["changes"] == []
    lab.config.write_text(lab.config.read_text().replace('"1h"', '"30min"'))
    plan = ask(lab, "east", "reload --dry-run", "differs")
    assert len(plan["changes"]) == len(plan["removals"]) == 1
    ask(lab, "east", "reload", "needs-yes")
    assert ask(lab, "east", "reload --yes")["changes"] == plan["changes"]
    ask(lab, "east", "reload --dry-run")

    lab.wait_until_replicated()
    drill = ask(lab, "west", "drill start")
    assert ask(lab, "west", "drill exports")["exports"] == drill["exports"]
    client = nbd.NBD()
    client.connect_uri(drill["exports"][0]["uri"])
    client.pwrite(MAIL, 0)
    client.shutdown()
    assert ask(lab, "west", "drill status")["point"]["cut"] == drill["point"]["cut"]
    assert ask(lab, "west", "drill stop", "needs-yes")["written_bytes"] == len(MAIL)
    assert not ask(lab, "west", "drill stop --yes")["running"]

    assert ask(lab, "west", "snapshot create true")["name"] == "true"
    assert [one["name"] for one in ask(lab, "west", "snapshot list")] == ["true"]
    assert len(ask(lab, "west", "snapshot exports true")) == 8
    assert ask(lab, "east", "rollback db000 --to true", "needs-yes")["snapshot"] == "true"
    ask(lab, "west", "snapshot delete true")
    ask(lab, "west", "snapshot exports true", "failed")
    ask(lab, "east", "move nothing", "failed")


def test_verify(lab: Lab) -> None:
    lab.up()
    flip(lab, "west-0")
    assert ask(lab, "west", "verify", "differs")["differences"] == [
        {"volume": "db000.data", "offset": SPOT - SPOT % 512, "length": 512, "in_doubt": "standby",
         "copies": ["west-0"], "repaired": False}]
    assert ask(lab, "west", "verify --repair --yes")["repaired_bytes"] == 512


def test_a_failover_and_the_way_back(lab: Lab) -> None:
    lab.up(volume_size="16MiB")
    lab.wait_until_replicated()
    lab.kill("east")
    plan = ask(lab, "west", "promote", "needs-yes")
    assert plan["loses_at_most_seconds"] > 0 and plan["withheld_volumes"] == []
    promoted = ask(lab, "west", "promote --yes")
    assert promoted["epoch"] == 2 and promoted["cut"] >= plan["cut"] > 0
    assert promoted["unfenced_nodes"] == ["east-0", "east-1"]

    lab.start("east")
    lab.wait_for_status("east", state="fenced", problems=[])
    assert ask(lab, "east", "status --check", "critical")["health_code"] == "no-standby"
    assert Path(ask(lab, "east", "salvage", out=lab.scratch)["folder"], "mbx000").is_dir()
    assert ask(lab, "east", "rejoin", "needs-yes")["source"] == "west"
    assert ask(lab, "east", "rejoin --yes")["promotable_cut"] > 0
    assert ask(lab, "east", "switchover")["source"] == "east"


def test_a_lost_disk(lab: Lab) -> None:
    lab.up(volume_size="16MiB", set="replication.mirrors=off")
    lab.connect("east", "db000.log").pwrite(MAIL, 0)
    lab.wait_until_replicated()
    lab.kill("east-0")
    wait_for_code(lab, "east", "host-away")
    assert "[node-silent] east-0: " in lab.tidemark("status", site="east", all=True).stdout
    lab.wipe("east-0")
    lab.start("east-0")
    wait_for_code(lab, "east", "disk-lost")
    plan = ask(lab, "east", "restore", "needs-yes")["restore"]
    assert plan["loses_writes"] and "db000" in plan["databases_going_back"]
    assert ask(lab, "east", "restore --yes")["restore"]["moved_bytes"] >= len(MAIL)


def test_a_detached_host(lab: Lab) -> None:
    lab.up(databases=2, volume_size="16MiB", set="replication.mirrors=off")
    lab.wait_until_replicated()
    lab.kill("east-1")
    wait_for_code(lab, "east", "host-away")
    assert ask(lab, "east", "detach", "needs-yes")["databases"] == ["db001"]
    assert ask(lab, "east", "detach --yes")["shards"] == ["mbx001"]
    lab.wait_until_replicated()
    wait_for_code(lab, "west", "shard-detached")
    lab.kill("east")
    assert ask(lab, "west", "promote --yes")["withheld_volumes"] == ["db001.data", "db001.log"]
    wait_for_code(lab, "west", "withheld")
    assert ask(lab, "west", "attach", "needs-yes")["databases"] == ["db001"]
    assert ask(lab, "west", "attach --yes")["databases"] == ["db001"]
