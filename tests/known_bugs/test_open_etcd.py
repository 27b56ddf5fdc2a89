"""Open bugs of a site whose etcd is down, emptied or replaced."""

import os
import time

from deployment import Deployment
from expected import promise, shows
from harness import BIN, Lab, run
from steps import MIB, small_lab


@shows("K51: no cut commits while the standby's etcd has no majority.")
def test_cuts_commit_without_the_standbys_etcd(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.pause("west-etcd-0", "west-etcd-1")
    time.sleep(32)
    lag = lab.status("west")["lag_seconds"]
    with promise():
        assert lag is not None and lag <= 30


@shows("N51: an empty etcd silently lifts the cap that limit set.")
def test_an_empty_etcd_keeps_the_limit(lab: Lab) -> None:
    small_lab(lab, hosts=1, journal_size="64MiB")
    lab.tidemark("limit", "500kB/s", site="east")
    time.sleep(3)
    lab.wipe("east-etcd")
    lab.start("east-etcd")
    time.sleep(8)
    lab.wait_until_replicated()
    began = time.monotonic()
    lab.connect("east", "db000.data").pwrite(os.urandom(16 * MIB), 0)
    lab.wait_until_replicated()
    with promise():
        assert 16 * MIB / (time.monotonic() - began) < 750e3


@shows("N50: a renewed bundle keeps another etcd member's old address, so its own cannot join.")
def test_a_renewed_bundle_has_each_etcd_members_address(group: Deployment) -> None:
    group.init()
    old, config = group.hosts["west"][1], group.dir / "cluster.toml"
    new = old.rpartition(".")[0] + ".41"
    config.write_text(config.read_text().replace(old, new))
    run(BIN / "tidemark", "certs", "renew", dir=group.dir)
    settings = (group.dir / "hosts" / group.hosts["west"][2] / "etcd.env").read_text()
    with promise():
        assert new in settings
