"""What one client of a volume may and may not do to another."""

import os
import signal

import nbd
import pytest

from drills import connect, write_and_replicate
from harness import Lab, run, wait_until
from mail_host import PROXY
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


def test_a_write_that_a_proxy_has_delayed_does_not_replace_a_later_one(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    export, path = lab.exports("east")["db000.data"].split("?socket=")
    relay = lab.scratch / "relay"
    proxy = lab.spawn("proxy", "systemd-socket-activate", f"--listen={relay}", PROXY, path)
    wait_until(lambda: run("nbdinfo", "--size", f"{export}?socket={relay}"), "the proxy")
    dead = connect(f"{export}?socket={relay}")
    proxy.send_signal(signal.SIGSTOP)
    os.waitpid(proxy.pid, os.WUNTRACED)
    dead.aio_pwrite(b"stale".ljust(BLOCK), 0)  # Its machine then dies, and so closes nothing.
    successor = lab.connect("east", "db000.data")
    successor.pwrite(MAIL, 0)
    proxy.send_signal(signal.SIGCONT)
    wait_until(lambda: "its write is dropped" in lab.log("east-0")
               or successor.pread(BLOCK, 0) != MAIL, "the delayed write")
    assert successor.pread(BLOCK, 0) == MAIL
