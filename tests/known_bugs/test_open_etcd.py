"""Open bugs of a site whose etcd is down, emptied or replaced."""

import time

from expected import promise, shows
from harness import Lab
from steps import small_lab


@shows("K51: no cut commits while the standby's etcd has no majority.")
def test_cuts_commit_without_the_standbys_etcd(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.pause("west-etcd-0", "west-etcd-1")
    time.sleep(32)
    lag = lab.status("west")["lag_seconds"]
    with promise():
        assert lag is not None and lag <= 30
