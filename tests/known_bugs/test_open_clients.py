"""Open bugs that the mapper, qemu and HAProxy meet."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from tempfile import mkdtemp
from typing import Iterator

import nbd
import pytest

from drills import connect
from expected import may_show, promise, shows
from guest import Guest
from harness import BIN, Lab, run, wait_until
from harness.programs import words
from mail_host import make_file_systems, map_on_hosts
from steps import MAIL, comes_true, edit, fetch, small_lab, start_with_port

TARGET = "tidemark-database@db000.target"
MOUNTS = f"""[Unit]
PartOf={TARGET}
After={TARGET}
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStart=/bin/sh -c 'findmnt $$0 $$1 || mount --mkdir $$0 $$1' /dev/tidemark/db000.log /srv/db000
ExecStopPost=-/bin/umount /srv/db000
"""
SLOW_ENGINE = f"""[Unit]
Requires=mounts.service
After=mounts.service {TARGET}
[Service]
WorkingDirectory=/srv/db000
ExecStart=/bin/sleep infinity
ExecStop=/bin/sleep 10
"""


@pytest.fixture
def guest() -> Iterator[Guest]:
    with closing(Guest(Path(mkdtemp(prefix="tidemark-")))) as made:
        yield made


def mount_db000(lab: Lab, guest: Guest, node: str) -> None:
    small_lab(lab, hosts=2, standby_nodes=1, volume_size="64MiB", no_start=True)
    map_on_hosts(lab, {node: guest})
    make_file_systems(lab)
    guest.add_unit("mounts.service", MOUNTS)
    guest.enable("mounts.service", wanted_by=TARGET)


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


@may_show("N39: a mapper that starts while an engine stops leaves it on a dead mount.")
def test_a_database_comes_back_after_its_mapper_restarts(lab: Lab, guest: Guest) -> None:
    mount_db000(lab, guest, "east-0")
    guest.add_unit("engine.service", SLOW_ENGINE)
    guest.enable("engine.service", wanted_by=TARGET)
    guest.boot()
    guest.wait_for("systemctl is-active engine")
    guest.run(f"""systemctl stop map-east-0
        tidemark unmap db000 --yes --config {lab.config} --name east-0 &>/run/said
        systemctl start map-east-0""")
    write = "systemctl -q is-active engine; echo mail >/srv/db000/new; sync /srv/db000/new"
    with promise():
        assert comes_true(lambda: guest.attempt(write)[0] == 0, 30)


@shows("N39: the mapper keeps its node's old address.")
def test_devices_answer_after_their_node_has_changed_its_address(lab: Lab, guest: Guest) -> None:
    mount_db000(lab, guest, "east-0")
    guest.boot()
    guest.wait_for("findmnt /srv/db000")
    members = lab.members()
    old, new = (f"{members['east-0']['address']}:{port}" for port in (7400, 7410))
    lab.stop("east-0")
    edit(lab, old, new)
    lab.tidemark("reload", site="east", yes=True)
    guest.run(f"sed -i s/{old}/{new}/ {lab.config}")
    # The lab's own `start` would wait for the old port.
    lab.spawn("east-0", *words("nsenter", "--net", f"--target={members['east-1']['pid']}",
                               BIN / "tidemark", "node", config=lab.config, name="east-0"))
    lab.wait_for_status("east", serving=True)
    guest.run("(echo mail >/srv/db000/new && sync /srv/db000/new && touch /run/done) &>/dev/null &")
    with promise():
        assert comes_true(lambda: guest.attempt("test -e /run/done")[0] == 0, 20)


@may_show("N39: with another target masked, the mapper starts a database that was stopped.")
def test_a_stopped_database_stays_so_beside_a_masked_one(lab: Lab, guest: Guest) -> None:
    mount_db000(lab, guest, "west-0")
    guest.boot()
    guest.run("systemctl mask tidemark-database@db001.target")
    lab.wait_until_replicated()
    lab.promote()
    guest.wait_for("findmnt /srv/db000")
    with promise():
        guest.run(f"systemctl stop {TARGET}")
        assert not comes_true(lambda: guest.attempt("findmnt /srv/db000")[0] == 0, 20)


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
