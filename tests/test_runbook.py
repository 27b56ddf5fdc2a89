"""The commands of docs/runbook.md work as they are printed."""

import re
from pathlib import Path

from harness import BIN, Lab, run

RUNBOOK = (Path(__file__).parent.parent / "docs" / "runbook.md").read_text()
SECTIONS = {section.split("\n")[0]: "".join(re.findall(r"```sh\n(.*?)```", section, re.S))
            for section in RUNBOOK.split("\n## ")[1:]}


def follow(lab: Lab, title: str) -> str:
    assert SECTIONS[title]
    return run("env", f"PATH={BIN}:/usr/bin:/bin", f"CONFIG={lab.config}",
               f"SALVAGE={lab.scratch}/salvage", "bash", "-ec", SECTIONS[title]).stdout


def test_every_section_in_turn(lab):
    assert list(SECTIONS) == ["Disaster", "The source was down", "Failback", "Drill", "A dead host",
                              "A full disk", "Lost etcd"]
    lab.up(hosts=3, split=True, volume_size="32MiB")
    lab.load(rate=300, duration="1s")
    lab.wait_until_replicated()
    lab.kill("east")
    assert "db000.log nbd" in follow(lab, "Disaster")
    lab.load("west", after=lab.record, rate=300, duration="1s")

    lab.start("east")
    lab.wait_for_status("east", state="fenced", problems=[])
    follow(lab, "Failback")
    lab.check("east", expect_all=True)
    lab.wait_until_replicated()
    assert "drill-" in follow(lab, "Drill")
    follow(lab, "A full disk")
    assert "takes writes" in follow(lab, "The source was down")
    lab.stop("east-1")
    assert "east-1" in follow(lab, "A dead host")

    lab.kill("east")
    lab.wipe("west-etcd")
    follow(lab, "Lost etcd")
    lab.check(expect_all=True)
