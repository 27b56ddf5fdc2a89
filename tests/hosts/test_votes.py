"""Whom a shard needs in order to serve, among its owner, its local copy and a third node."""

from harness import Lab, wait_until
from steps import LOCAL_COPIES, MAIL, comes_true, is_served_by, small_lab, takes_writes


def test_a_restarted_shard_writes_without_the_link_and_its_local_copy(lab: Lab) -> None:
    small_lab(lab, hosts=4, set="replication.source_copies=2")
    lab.wait_until_movable()
    lab.isolate_source()
    lab.kill("east-0", "east-1")
    lab.start("east-0")
    assert comes_true(lambda: takes_writes(lab), 20)


def test_after_a_power_cut_a_dead_local_copy_takes_the_operators_word_for_etcd(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    lab.wait_until_movable()
    lab.connect("east", "db000.log").pwrite(MAIL, 0)
    lab.kill("east")
    lab.start("east-etcd", "east-0", "east-2")
    wait_until(lambda: "waits for east-1 to vote" in str(lab.status("east")["problems"]),
               "the reason", 30)
    assert not is_served_by(lab, "east-0")
    lab.tidemark("confirm", site="east", trust_etcd=True, yes=True)
    wait_until(lambda: is_served_by(lab, "east-0"), "the owner", 30)
    assert lab.connect("east", "db000.log").pread(len(MAIL), 0) == MAIL


def test_with_both_other_voters_dead_it_takes_the_operators_word_for_etcd(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    lab.wait_until_movable()
    lab.kill("east")
    lab.start("east-etcd", "east-0")
    wait_until(lambda: "to vote on who owns it" in
               lab.tidemark("status", site="east", check=False).stdout, "the reason", 30)
    assert not is_served_by(lab, "east-0")
    lab.tidemark("confirm", site="east", trust_etcd=True, yes=True)
    assert comes_true(lambda: takes_writes(lab), 20)
