"""Open bugs of disks that go back, or are slow at large jobs."""

import time

from expected import promise, shows
from harness import Lab
from steps import BLOCK, MAIL, comes_true, small_lab


@shows("K10: an unmirrored host on a disk snapshot serves without writes that nobody heard of.")
def test_an_old_disk_is_noticed_after_an_outage_of_etcd_and_the_link(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    volume = lab.connect("east", "db000.data")
    lab.isolate_source()
    lab.stop("east-etcd")
    lab.snapshot("east-0")
    for _ in range(5):
        volume.pwrite(MAIL, 0)
        time.sleep(1)
    lab.roll_back("east-0")
    lab.link("up")
    lab.start("east")
    if comes_true(lambda: lab.status("east")["serving"], 60):
        with promise():
            assert lab.connect("east", "db000.data").pread(BLOCK, 0) == MAIL
