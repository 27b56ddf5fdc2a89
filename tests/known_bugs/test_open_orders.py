"""Open bugs of commands that cannot ask the node that knows."""

import time

from expected import may_show, promise
from harness import Lab
from steps import BLOCK, MAIL, comes_true, small_lab


@may_show("K19: on a backup of etcd, a node that only slept repeats a promotion.")
def test_a_node_that_slept_repeats_no_promotion_on_a_backup_of_etcd(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.wait_until_on_every_copy()
    lab.kill("east")
    time.sleep(3)  # For the last commit to reach both nodes.
    lab.command("pause", "west-1")
    time.sleep(6)  # For its channels to close, so that no news waits in them.
    lab.snapshot("west-etcd")
    lab.promote()
    lab.connect("west", "db000.data").pwrite(MAIL, 0)
    lab.kill("west-0", "west-etcd")
    lab.roll_back("west-etcd")
    lab.start("west-etcd")
    lab.command("resume", "west-1")
    if comes_true(lambda: lab.promote(check=False).returncode == 0, 15):
        found = lab.connect("west", "db000.data").pread(BLOCK, 0)
        with promise():
            assert found == MAIL
