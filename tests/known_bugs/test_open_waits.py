"""Open bugs in which a database waits for something that is down."""

import time

from drills import write_and_replicate
from expected import promise, shows
from harness import Lab, wait_until
from steps import LOCAL_COPIES, MAIL, comes_true, is_served_by, small_lab, takes_writes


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


@shows("K63: no handover while the link is down.")
def test_a_dead_hosts_shard_is_handed_over_without_the_link(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    lab.wait_until_movable()
    lab.isolate_source()
    lab.kill("east-0")
    with promise():
        wait_until(lambda: is_served_by(lab, "east-1"), "the handover", 15)


@shows("N122: after the group restarts with one of two standby nodes dead, the source waits.")
def test_a_source_serves_after_a_restart_with_a_dead_standby_node(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=2)
    write_and_replicate(lab, MAIL)
    lab.kill("east-0", "west-0", "west-1")
    lab.start("east-0", "west-0")
    with promise():
        assert comes_true(lambda: takes_writes(lab), 10)
