"""Open bugs in which a database waits for something that is down."""

import time

from drills import write_and_replicate
from expected import promise, shows
from harness import Lab
from steps import MAIL, comes_true, small_lab, takes_writes


@shows("K36: a host's writes wait if both its mirrors and the source's etcd are down.")
def test_a_host_writes_without_its_mirrors_and_etcd(lab: Lab) -> None:
    small_lab(lab)
    write_and_replicate(lab, MAIL)
    lab.wait_for_status("east", survives_one_loss=True)
    lab.kill("east-etcd", "east-1", "east-2")
    with promise():
        assert comes_true(lambda: takes_writes(lab), 15)


@shows("K52: a host that dies with no mirrors stalls the whole image.")
def test_a_dead_host_with_no_mirrors_holds_no_image_back(lab: Lab) -> None:
    small_lab(lab, hosts=2, set="replication.mirrors=off")
    lab.kill("east-1")
    time.sleep(2)
    with promise():
        lab.wait_until_replicated(timeout=30)


@shows("N122: after the group restarts with one of two standby nodes dead, the source waits.")
def test_a_source_serves_after_a_restart_with_a_dead_standby_node(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=2)
    write_and_replicate(lab, MAIL)
    lab.kill("east-0", "west-0", "west-1")
    lab.start("east-0", "west-0")
    with promise():
        assert comes_true(lambda: takes_writes(lab), 10)
