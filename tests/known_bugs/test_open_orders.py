"""Open bugs of commands that cannot ask the node that knows."""

import time

from expected import may_show, promise
from harness import Lab
from steps import BLOCK, MAIL, comes_true, remove_table, small_lab, without_database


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


@may_show("N104: a host that is stopped with a backlog, and removed, leaves stale files.")
def test_a_stopped_host_is_not_removed_with_stale_files(lab: Lab) -> None:
    small_lab(lab, hosts=2, set="replication.target_copies=1")
    file = lab.volume_file("east-1", "mbx001", "db001.data")
    lab.isolate_source()
    lab.connect("east", "db001.data").pwrite(MAIL, 0)
    lab.stop("east-1")
    without_database(lab, "db001")
    remove_table(lab, "shards.mbx001")
    remove_table(lab, "nodes.east-1")
    if comes_true(lambda: not lab.tidemark("reload", site="east", yes=True, check=False).returncode,
                  15):
        with promise():
            assert file.read_bytes()[:BLOCK] == MAIL
