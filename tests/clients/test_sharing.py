"""What one client of a volume may and may not do to another."""

import os
import signal
import subprocess
from urllib.parse import urlsplit

import nbd
import pytest

from drills import connect, write_and_replicate
from harness import Lab, run, wait_until
from mail_host import PROXY
from steps import BLOCK, MAIL, small_lab, start_with_port


def exclusive_uri(lab: Lab) -> str:
    lines = lab.tidemark("exports", site="east", exclusive=True).stdout.splitlines()
    return dict(line.split(" ", 1) for line in lines)["db000.data"]


def through_a_proxy(lab: Lab, uri: str, name: str) -> tuple[nbd.NBD, subprocess.Popen[bytes]]:
    export, path = uri.split("?socket=")
    relay = lab.scratch / name
    proxy = lab.spawn(name, "systemd-socket-activate", f"--listen={relay}", PROXY, path)
    wait_until(lambda: run("nbdinfo", "--size", f"{export}?socket={relay}"), "the proxy")
    return connect(f"{export}?socket={relay}"), proxy


def delay_a_write(client: nbd.NBD, proxy: subprocess.Popen[bytes]) -> int:
    """As from a machine that then dies, and so closes nothing."""
    proxy.send_signal(signal.SIGSTOP)
    os.waitpid(proxy.pid, os.WUNTRACED)
    return client.aio_pwrite(b"stale".ljust(BLOCK), 0)


def expect_failure(client: nbd.NBD, request: int) -> None:
    with pytest.raises(nbd.Error):
        while not client.aio_command_completed(request):
            client.poll(-1)


def test_a_connected_reader_leaves_the_engine_connected(lab: Lab) -> None:
    """One of them holds the Unix socket, as a device that udev probes does."""
    small_lab(lab, hosts=1, no_start=True)
    start_with_port(lab, "nbd_address", 10809)
    device = connect(f"nbd+unix:///db000.data?socket={lab.dir}/data/east-0/nbd.sock")
    engine, reader = lab.connect("east", "db000.data"), lab.connect("east", "db000.data")
    for one in device, reader:
        one.pread(BLOCK, 0)
        engine.pwrite(MAIL, 0)
        assert one.pread(BLOCK, 0) == MAIL
        with pytest.raises(nbd.Error, match="EPERM"):
            one.pwrite(bytes(BLOCK), BLOCK)


def test_a_write_that_a_proxy_has_delayed_does_not_replace_a_later_one(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    dead, proxy = through_a_proxy(lab, lab.exports("east")["db000.data"], "proxy")
    late = delay_a_write(dead, proxy)
    successor = lab.connect("east", "db000.data")
    successor.pwrite(MAIL, 0)
    proxy.send_signal(signal.SIGCONT)
    expect_failure(dead, late)
    assert successor.pread(BLOCK, 0) == MAIL


def test_an_exclusive_successor_is_safe_behind_the_same_proxy_and_after_it_has_left(
        lab: Lab) -> None:
    small_lab(lab, hosts=1)
    dead, proxy = through_a_proxy(lab, exclusive_uri(lab), "first")
    late = delay_a_write(dead, proxy)
    successor, _ = through_a_proxy(lab, exclusive_uri(lab), "second")
    assert not successor.can_multi_conn()
    successor.pwrite(MAIL, 0)
    successor.shutdown()
    proxy.send_signal(signal.SIGCONT)
    expect_failure(dead, late)
    assert lab.connect("east", "db000.data").pread(BLOCK, 0) == MAIL


def test_an_exclusive_qemu_outlasts_a_killed_reader_and_a_restart(lab: Lab) -> None:
    small_lab(lab, hosts=1, no_start=True)
    start_with_port(lab, "nbd_address", 10809)
    place, relay = urlsplit(exclusive_uri(lab)), lab.scratch / "relay"
    lab.spawn("qemu", "qemu-nbd", "--persistent", f"--socket={relay}", "--image-opts",
              f"driver=nbd,export={place.path[1:]},reconnect-delay=300,server.type=inet,"
              f"server.host={place.hostname},server.port={place.port}")
    wait_until(lambda: run("nbdinfo", f"nbd+unix://?socket={relay}"), "qemu")
    engine = connect(f"nbd+unix://?socket={relay}")
    lab.connect("east", "db000.data").pread(BLOCK, 0)
    engine.pwrite(MAIL, 0)
    assert "is dropped" not in lab.log("east-0")
    with pytest.raises(nbd.Error, match="EPERM"):
        lab.connect("east", "db000.data").pwrite(bytes(BLOCK), 0)
    lab.kill("east-0")
    lab.start("east-0")
    engine.pwrite(MAIL, BLOCK)
    assert engine.pread(2 * BLOCK, 0) == 2 * MAIL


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
