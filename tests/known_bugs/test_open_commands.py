"""Open bugs in which a command hangs."""

import os
import time

from expected import promise, shows
from harness import BIN, Lab, wait_until
from harness.programs import words
from steps import MIB, comes_true, small_lab


@shows("N45: rejoin waits for ever once its site is the source.")
def test_a_rejoin_ends_when_its_site_is_promoted(lab: Lab) -> None:
    small_lab(lab, hosts=1, volume_size="64MiB", journal_size="64MiB")
    lab.promote()
    lab.connect("west", "db000.data").pwrite(os.urandom(32 * MIB), 0)
    lab.tidemark("limit", "200kB/s", site="west")
    lab.wait_for_status("east", state="fenced")
    time.sleep(3)
    rejoin = lab.spawn("rejoin", *words(BIN / "tidemark", "rejoin", config=lab.config, site="east",
                                        yes=True))
    lab.wait_for_status("east", role="target")
    time.sleep(2)
    lab.kill("west")
    wait_until(lambda: lab.promote("east", image="before-rejoin"), "the promotion")
    with promise():
        assert comes_true(lambda: rejoin.poll() is not None, 20)
