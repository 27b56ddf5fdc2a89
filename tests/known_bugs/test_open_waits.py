"""Open bugs in which a database waits for something that is down."""

import time

import pytest

from deployment import Deployment
from drills import write_and_replicate
from expected import may_show, promise, shows
from harness import BIN, Lab, run, wait_until
from steps import LOCAL_COPIES, MAIL, comes_true, is_served_by, small_lab, takes_writes


@may_show("N78: a command stops databases, and then waits for an etcd that takes no writes.")
@pytest.mark.parametrize("line", ["move east-0 --site=east", "switchover --site=west",
                                  "rollback db000 --to=good --site=east"])
def test_a_command_that_etcd_blocks_stops_no_database(group: Deployment, line: str) -> None:
    group.init(log_size="4MiB", data_size="4MiB")
    for settings in group.dir.rglob("etcd.env"):
        settings.write_text(settings.read_text() + 'ETCD_QUOTA_BACKEND_BYTES="4000000"\n')
    group.start()
    wait_until(lambda: group.tidemark("status", "--check", site="east"), "all to be well")
    group.tidemark("snapshot", "create", "good", site="west")
    with pytest.raises(AssertionError, match="space exceeded"):
        for key in range(100):
            group.etcdctl("east", "put", f"other/{key}", value=b"x" * 400_000)
    wait_until(lambda: "space alarm" in str(group.status("east")["problems"]), "the alarm to show")
    wait_until(lambda: takes_writes(group), "a write")
    run("timeout", 20, BIN / "tidemark", *line.split(), config=group.config, yes=True, check=False)
    with promise():
        assert comes_true(lambda: takes_writes(group) or takes_writes(group, "west"), 5)


@shows("K36: a host's writes wait if both its mirrors and the source's etcd are down.")
def test_a_host_writes_without_its_mirrors_and_etcd(lab: Lab) -> None:
    small_lab(lab)
    write_and_replicate(lab, MAIL)
    lab.wait_for_status("east", survives_one_loss=True)
    lab.kill("east-etcd", "east-1", "east-2")
    with promise():
        assert comes_true(lambda: takes_writes(lab), 15)


@shows("K37: with the link down, a shard that restarts without its local copy waits for confirm.")
def test_a_restarted_shard_writes_without_the_link_and_its_local_copy(lab: Lab) -> None:
    small_lab(lab, hosts=4, set="replication.source_copies=2")
    lab.wait_until_movable()
    lab.isolate_source()
    lab.kill("east-0", "east-1")
    lab.start("east-0")
    with promise():
        assert comes_true(lambda: takes_writes(lab), 20)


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
