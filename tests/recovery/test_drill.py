"""Drills: writable, throw-away exports of the committed cut, while replication goes on."""

import nbd
import pytest

from drills import check_drill, connect, start_drill, wait_for_load, write_and_replicate
from harness import wait_until

OLD, NEW, REHEARSED = b"o" * 4096, b"n" * 4096, b"r" * 100


def test_drills_under_load_are_consistent_and_do_not_hinder_a_promotion(lab):
    lab.up(hosts=4, split=True)
    load = lab.start_load(rate=2000, duration="8s", zeroing=0.05)
    wait_for_load(lab)
    lab.wait_until_replicated()
    start_drill(lab)
    assert load.wait() == 0
    lab.wait_until_replicated()
    check_drill(lab)

    lab.tidemark("drill", "stop", site="west")
    exports = start_drill(lab)
    check_drill(lab, expect_all=True)
    rehearsal = connect(exports["db000.log"])
    rehearsal.pwrite(REHEARSED, 10)
    lab.promote()
    lab.check(expect_all=True)
    with pytest.raises(nbd.Error):
        rehearsal.pread(512, 0)


def test_a_drill_is_frozen_writable_repeatable_and_discarded_only_with_yes(lab):
    lab.up()
    write_and_replicate(lab, OLD)
    exports = start_drill(lab)
    assert exports.keys() == lab.exports("west").keys()
    assert not set(exports.values()) & set(lab.exports("west").values())
    write_and_replicate(lab, NEW)
    drill = connect(exports["db000.data"])
    drill.pwrite(REHEARSED, 10)
    drill.zero(6, 0)
    expected = bytes(6) + OLD[6:10] + REHEARSED + OLD[110:]
    assert drill.pread(4096, 0) == expected
    refused = lab.tidemark("drill", "start", site="west", check=False)
    assert refused.returncode == 1 and "was written to" in refused.stderr and not refused.stdout
    listed = lab.tidemark("drill", "exports", site="west").stdout
    assert dict(line.split() for line in listed.splitlines()) == exports

    refused = lab.tidemark("drill", "stop", site="west", check=False)
    assert refused.returncode == 1 and "discards the 1.02 kB" in refused.stdout
    assert drill.pread(4096, 0) == expected
    lab.tidemark("drill", "stop", site="west", yes=True)
    with pytest.raises(nbd.Error):
        drill.pread(4096, 0)
    assert connect(start_drill(lab)["db000.data"]).pread(4096, 0) == NEW


def test_a_forgotten_drill_does_not_pass_for_the_present(lab):
    lab.up()
    assert lab.tidemark("drill", "exports", site="west", check=False).returncode == 1
    write_and_replicate(lab, OLD)
    start_drill(lab)
    write_and_replicate(lab, NEW)
    assert connect(start_drill(lab)["db000.data"]).pread(4096, 0) == NEW


def test_a_drill_needs_nothing_from_the_source(lab):
    lab.up()
    write_and_replicate(lab, OLD)
    lab.kill("east")
    assert connect(start_drill(lab)["db000.data"]).pread(4096, 0) == OLD


def test_a_drill_that_outgrows_its_space_ends_and_replication_goes_on(lab):
    lab.up(set="history.view_size=1MiB")
    write_and_replicate(lab, OLD * 1024)
    drill = connect(start_drill(lab)["db000.data"])
    write_and_replicate(lab, NEW * 1024)
    wait_until(lambda: "view_size" in lab.tidemark("drill", "status", site="west").stderr,
               "the drill to end", 30)
    with pytest.raises(nbd.Error):
        drill.pread(4096, 0)
    assert connect(start_drill(lab)["db000.data"]).pread(4096, 1023 * 4096) == NEW


def test_the_source_has_no_drill(lab):
    lab.up()
    refused = lab.tidemark("drill", "start", site="east", check=False)
    assert refused.returncode == 1 and "is not a standby" in refused.stderr


def test_a_drill_needs_no_etcd(lab):
    lab.up()
    write_and_replicate(lab, OLD)
    lab.pause("west-etcd")
    assert connect(start_drill(lab)["db000.data"]).pread(4096, 0) == OLD
