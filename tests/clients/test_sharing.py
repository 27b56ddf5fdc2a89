"""What one client of a volume may and may not do to another."""

import nbd
import pytest

from drills import connect, write_and_replicate
from harness import Lab, run
from steps import BLOCK, MAIL, small_lab, start_with_port


def test_neither_a_reader_nor_a_refused_write_ends_an_engine_on_tcp(lab: Lab) -> None:
    small_lab(lab, hosts=1, no_start=True)
    start_with_port(lab, "nbd_address", 10809)
    write_and_replicate(lab, b"good")
    lab.tidemark("snapshot", "create", "good", site="west")
    old = lab.connect("east", "db000.data")
    old.pwrite(MAIL, 0)
    run("nbdcopy", lab.exports("east")["db000.data"], "null:")
    old.pwrite(MAIL, 0)

    lab.tidemark("rollback", "db000", site="east", to="good", yes=True)
    new = lab.connect("east", "db000.data")
    with pytest.raises(nbd.Error):
        old.pwrite(MAIL, 0)
    new.pwrite(MAIL, 0)
    assert new.pread(BLOCK, 0) == MAIL


def test_processes_take_turns_on_the_same_bytes_at_the_unix_socket(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    uri = lab.exports("east")["db000.data"]
    engine = connect(uri)
    engine.pwrite(MAIL, 0)
    run("qemu-io", "-f", "raw", "-c", "write -P 1 0 4k", uri)
    run("fio", "--name=job", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite", "--bs=4k",
        "--number_ios=500", "--numjobs=2")
    engine.pwrite(MAIL, 0)
    assert engine.pread(BLOCK, 0) == MAIL
