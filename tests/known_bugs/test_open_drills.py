"""Open bugs of drills that run beside other work."""

import json
import time

from drills import connect, start_drill, write_and_replicate
from expected import promise, shows
from harness import Lab, wait_until
from steps import BLOCK, MAIL, edit, small_lab


def says_why(lab: Lab) -> bool:
    said = lab.tidemark("drill", "status", site="west", json=True, check=False)
    return bool(json.loads(said.stdout)["problems"])


@shows("N80: a restore at the source discards a drill's writes, and nothing says so.")
def test_a_drill_outlasts_a_restore_or_says_why_not(lab: Lab) -> None:
    small_lab(lab, hosts=2)
    write_and_replicate(lab, b"older")
    drill = connect(start_drill(lab)["db000.data"])
    drill.pwrite(MAIL, 0)
    lab.wipe("east-0")
    lab.start("east-0")
    wait_until(lambda: "disk-lost" in lab.status("east")["problem_codes"], "the loss to show")
    lab.tidemark("restore", site="east", yes=True)
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    with promise():
        assert says_why(lab) or drill.pread(BLOCK, 0) == MAIL


@shows("N81: a reload that gives drills more room discards a drill's writes, unasked.")
def test_a_drill_keeps_its_writes_through_a_reload(lab: Lab) -> None:
    small_lab(lab, hosts=1, set=["history.window=1h", "history.view_size=1GiB"])
    drill = connect(start_drill(lab)["db000.data"])
    drill.pwrite(MAIL, 0)
    edit(lab, 'view_size = "1GiB"', 'view_size = "2GiB"')
    lab.tidemark("reload", site="east", check=False)
    with promise():
        for _ in range(10):
            time.sleep(1)
            assert drill.pread(BLOCK, 0) == MAIL


@shows("N82: with a standby node cut off, a second drill starts beside one that was written to.")
def test_no_second_drill_starts_beside_one_that_was_written_to(lab: Lab) -> None:
    small_lab(lab, hosts=2)
    uri = start_drill(lab)["db000.data"]
    connect(uri).pwrite(MAIL, 0)
    lab.isolate("west-0" if "west-0" in uri else "west-1")
    lab.wait_until_replicated()
    with promise():
        assert lab.tidemark("drill", "start", site="west", check=False).returncode != 0
