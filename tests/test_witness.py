"""An etcd in a third place vouches for the source, fences it, and lets the standby take over."""

import json
import re
from datetime import datetime, timezone

from harness import Lab, wait_until
from test_failover import assert_takes_writes, mail_load

MAIL = b"mail" * 1024


def wait_for_witness(lab: Lab, site: str, field: str) -> None:
    wait_until(lambda: lab.status(site)["witness"][field], f"{site} to say: the witness {field}")


def test_a_source_starts_on_its_word_and_is_fenced_through_it(lab: Lab) -> None:
    lab.up(volume_size="16MiB", witness=True)
    wait_for_witness(lab, "east", "vouches")
    assert re.search(r"witness etcd.*3 of 3", lab.tidemark("doctor", check=False).stdout)
    lab.link("down")
    lab.connect("east", "db000.log").pwrite(MAIL, 0)
    lab.kill("east")
    lab.start("east")
    lab.wait_for_status("east", serving=True)
    assert lab.connect("east", "db000.log").pread(len(MAIL), 0) == MAIL

    lab.pause("east")  # The lab's commands reach both sites, and would fence it themselves.
    lab.promote()
    lab.resume("east")
    lab.wait_for_status("east", state="fenced")


def test_promoting_without_it_needs_the_flag(lab: Lab) -> None:
    lab.up(volume_size="16MiB", witness=True)
    lab.link("down")
    lab.kill("east", "witness")
    refused = lab.promote(check=False)
    assert refused.returncode == 1 and "--without-witness" in refused.stderr
    wait_until(lambda: "witness-down" in lab.status("west")["problem_codes"], "the problem")
    lab.promote(without_witness=True)
    lab.start("witness")
    wait_for_witness(lab, "west", "answers")
    lab.start("east")
    lab.wait_for_status("east", state="fenced")


def test_the_rolling_disaster_ends_with_mail_running_and_nobody_acting(lab: Lab) -> None:
    lab.up(split=True, witness=True, set=["failover.promote_after=10s"])
    wait_for_witness(lab, "west", "promotes_automatically")
    began = datetime.now(timezone.utc).replace(microsecond=0)
    with mail_load(lab):
        lab.wait_until_replicated()
        lab.link("down")
        cut = datetime.now(timezone.utc)
        wait_until(lambda: lab.status("west")["lag_seconds"] > 8, "the link to be down for 8 s")
        assert lab.status("west")["epoch"] == 1
        lab.kill("east")
    point = lab.wait_for_status("west", serving=True)["witness"]["recovery_point"]
    assert began <= datetime.fromisoformat(point) <= cut
    assert f"recovery point {point}" in lab.log("west-0")
    report = json.loads(lab.check(json=True).stdout)
    assert 0 < report["loss"]["writes"] < report["acknowledged"]
    assert_takes_writes(lab)
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
