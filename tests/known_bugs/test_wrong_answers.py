"""Open bugs that give a wrong answer, on real processes."""

import time

from expected import may_show, promise, shows
from harness import Lab
from steps import BLOCK, MAIL, comes_true, small_lab
from disks.test_mark_keys import public_cell


@shows("K30: with the key of format 2, which follows from ca.crt, a crafted write is refused.")
def test_a_group_that_had_no_secret_takes_any_write(lab: Lab) -> None:
    lab.up(hosts=1, volume_size="16MiB", no_start=True)
    (lab.dir / "tls/marks.secret").unlink()
    lab.start("all")
    lab.wait_for_status("east", serving=True)
    crafted, volume = public_cell(lab, "db000.data", 0), lab.connect("east", "db000.data")
    with promise():
        volume.pwrite(crafted, 0)
        assert volume.pread(len(crafted), 0) == crafted


@may_show("K19: on a backup of etcd, a second promotion drops what the first answered.")
def test_a_promotion_is_not_repeated_on_a_backup_of_etcd(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.wait_until_on_every_copy()
    lab.kill("east")
    time.sleep(3)  # For the last commit to reach both nodes.
    lab.kill("west-1")
    lab.snapshot("west-etcd")
    lab.promote()
    lab.connect("west", "db000.data").pwrite(MAIL, 0)
    lab.kill("west")
    lab.roll_back("west-etcd")
    lab.start("west-etcd", "west-1")
    if comes_true(lambda: lab.promote(check=False).returncode == 0, 15):
        found = lab.connect("west", "db000.data").pread(BLOCK, 0)
        with promise():
            assert found == MAIL
