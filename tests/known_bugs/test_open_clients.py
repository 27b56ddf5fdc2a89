"""Open bugs that qemu and HAProxy meet."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from drills import connect
from expected import may_show, promise, shows
from harness import BIN, Lab, run, wait_until
from harness.programs import words
from steps import MAIL, comes_true, edit, fetch, small_lab, start_with_port


def through_qemu(lab: Lab, reconnect_delay: int) -> nbd.NBD:
    name, socket = lab.exports("east")["db000.log"].removeprefix("nbd+unix:///").split("?socket=")
    relay = f"nbd+unix://?socket={lab.scratch}/relay"
    lab.spawn("relay", "qemu-nbd", "--persistent", f"--socket={lab.scratch}/relay", "--image-opts",
              f"driver=nbd,export={name},reconnect-delay={reconnect_delay},server.type=unix,"
              f"server.path={socket}")
    wait_until(lambda: run("nbdinfo", "--size", relay), "qemu-nbd")
    return connect(relay)


@shows("N25: a database on two hosts starts on each, and /serves answers 200 on both.")
def test_a_database_on_two_hosts_is_not_claimed_by_both(lab: Lab) -> None:
    small_lab(lab, hosts=2, split=True, no_start=True)
    hosts = start_with_port(lab).values()
    with promise():
        assert not comes_true(
            lambda: [fetch(host, "/serves/db000")[0] for host in hosts].count(200) > 1, 20)


@may_show("N30: the checks of two proxies swamp a node's HTTP port.")
def test_a_node_answers_two_proxies_checks_of_each_database(lab: Lab) -> None:
    databases = 267  # Of 400, with two copies on three hosts.
    small_lab(lab, hosts=1, standby_nodes=1, databases=databases, volume_size="1MiB", no_start=True)
    host = start_with_port(lab)["west-0"]
    lab.kill("east")
    lab.promote()
    wait_until(lambda: fetch(host, "/serves/db000")[0] == 200, "the first check to pass")
    checks = []
    with ThreadPoolExecutor(2 * databases) as proxies:
        for turn in range(10 * 2 * databases):
            checks.append(proxies.submit(fetch, host, f"/serves/db{turn % databases:03}"))
            time.sleep(1 / (2 * databases))
    with promise():
        assert all(check.result()[0] == 200 for check in checks)


@may_show("N40: qemu's writes fail when a node is stopped in a reload.")
def test_qemu_rides_through_a_restart_during_a_reload(lab: Lab) -> None:
    small_lab(lab, hosts=1, databases=2, disks="ext4", disk_size="300MiB")
    client, has_restarted = through_qemu(lab, 120), threading.Event()
    pid = lab.members()["east-0"]["pid"]
    lab.slow("east-0", disk="50ms")
    edit(lab, r'(name = "db001.data"\nsize = )"16MiB"', r'\1"32MiB"')

    def write() -> None:
        while not has_restarted.is_set():
            client.pwrite(MAIL, 0)
    with ThreadPoolExecutor() as pool:
        writes = pool.submit(write)
        try:
            reload = lab.spawn("reload", *words(BIN / "tidemark", "reload", config=lab.config,
                                                site="east"))
            while reload.poll() is None and "volumes change" not in str(lab.status("east")):
                time.sleep(0.01)
            os.kill(pid, signal.SIGTERM)
            wait_until(lambda: lab.members()["east-0"]["state"] != "running", "the node to stop")
            lab.slow("east-0")
            lab.start("east-0")
        finally:
            has_restarted.set()
    with promise():
        writes.result()


@may_show("N40: qemu's writes fail within the manual's reconnect-delay.")
def test_qemu_rides_through_a_restart_that_is_shorter_than_its_delay(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    client = through_qemu(lab, 13)
    lab.stop("east-0")
    starter = threading.Timer(8, lab.start, ["east-0"])
    starter.start()
    try:
        with promise():
            client.pwrite(MAIL, 0)
    finally:
        starter.join()
