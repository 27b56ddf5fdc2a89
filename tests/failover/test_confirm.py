"""A source site that was down as a whole serves only on the standby's word, or the operator's."""

import time

import nbd
import pytest

from harness import Lab
from disks.test_disks import wait_for_problem

MAIL = b"mail" * 1024


def assert_waits(lab: Lab) -> None:
    wait_for_problem(lab, "east", "tidemark confirm --site east")
    time.sleep(6)  # Longer than a shard waits for a silent standby to speak of its disk.
    status = lab.status("east")
    assert not status["serving"]
    assert status["problem_codes"][0] == "needs-confirm", status["problems"]
    assert "is away" not in str(status["problems"])
    with pytest.raises(nbd.Error):
        lab.connect("east", "db000.log")


def test_a_deposed_source_that_starts_unheard_does_not_serve(lab: Lab) -> None:
    lab.up(volume_size="16MiB")
    lab.link("down")
    lab.kill("east")
    lab.promote()
    lab.start("east")
    assert_waits(lab)
    refused = lab.tidemark("confirm", site="east", yes=True, check=False)
    assert refused.returncode == 1 and "site west was promoted" in refused.stderr
    lab.wait_for_status("east", state="fenced")


def test_a_source_that_lost_power_in_an_outage_serves_on_the_operators_word(lab: Lab) -> None:
    lab.up(volume_size="16MiB")
    lab.link("down")
    lab.connect("east", "db000.log").pwrite(MAIL, 0)
    lab.kill("east")
    lab.start("east")
    assert "add --yes" in lab.tidemark("confirm", site="east", check=False).stderr
    assert "not the source" in lab.tidemark("confirm", site="west", yes=True, check=False).stderr
    assert_waits(lab)
    assert "takes writes" in lab.tidemark("confirm", site="east", yes=True).stdout
    assert lab.connect("east", "db000.log").pread(len(MAIL), 0) == MAIL

    for node in ("east-0", "east-1"):  # Each has the word from the other.
        lab.kill(node)
        lab.start(node)
        lab.wait_for_status("east", serving=True)
