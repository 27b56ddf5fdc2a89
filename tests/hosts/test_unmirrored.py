"""A host with no mirrors answers only while another machine knows of it."""

import time
from contextlib import suppress

import nbd

from harness import Lab, wait_until
from steps import BLOCK, MAIL, comes_true, remove_table, small_lab, without_database


def takes_a_write(volume: nbd.NBD, within: float) -> bool:
    write = volume.aio_pwrite(MAIL, 0)

    def is_answered() -> bool:
        with suppress(nbd.Error):
            volume.poll(100)
            return bool(volume.aio_command_completed(write))
        return False
    return comes_true(is_answered, within)


def test_a_removed_host_that_is_cut_off_takes_no_write(lab: Lab) -> None:
    small_lab(lab, set="replication.mirrors=off")
    engine = lab.connect("east", "db002.data")
    lab.isolate("east-2")
    wait_until(lambda: lab.status("west")["left_behind"], "the host to be left behind")
    without_database(lab, "db002")
    remove_table(lab, "shards.mbx002")
    remove_table(lab, "nodes.east-2")
    wait_until(lambda: lab.tidemark("reload", site="east", yes=True, without_last_writes=True),
               "the removal")
    assert not takes_a_write(engine, 10)


def test_an_old_disk_lacks_no_answered_write_after_an_outage_of_all_witnesses(lab: Lab) -> None:
    small_lab(lab, hosts=2)
    volume = lab.connect("east", "db000.data")
    lab.isolate_source()
    lab.stop("east-etcd")
    lab.kill("east-1")
    lab.snapshot("east-0")
    was_answered = takes_a_write(volume, 5)
    lab.roll_back("east-0")
    lab.link("up")
    lab.start("east")
    lab.wait_for_status("east", serving=True)
    assert not was_answered or lab.connect("east", "db000.data").pread(BLOCK, 0) == MAIL


def test_a_sites_only_node_waits_for_a_witness_or_the_operator(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    volume = lab.connect("east", "db000.data")
    lab.stop("east-etcd")
    lease_ends = time.monotonic() + 4
    while time.monotonic() < lease_ends:
        assert takes_a_write(volume, 10)
    lab.isolate_source()
    wait_until(lambda: "tidemark confirm" in str(lab.status("east")["problems"]), "the wait")
    assert not takes_a_write(volume, 2)
    lab.tidemark("confirm", site="east", yes=True)
    assert takes_a_write(volume, 10)
