"""Open bugs of the mapper, and of the units that follow it."""

import time
from contextlib import closing
from pathlib import Path
from tempfile import mkdtemp
from typing import Iterator

import pytest

from expected import may_show, promise, shows
from guest import Guest
from harness import BIN, Lab
from harness.programs import words
from mail_host import MailHost, make_file_systems, map_on_hosts
from steps import comes_true, edit, small_lab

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


@may_show("N89: a move from a stopped node leaves the database's target running on that host.")
def test_a_database_that_is_moved_from_a_stopped_node_stops_there(lab: Lab, guest: Guest) -> None:
    small_lab(lab, volume_size="64MiB", no_start=True, set="replication.source_copies=2")
    map_on_hosts(lab, {"east-0": guest})
    make_file_systems(lab)
    guest.boot()
    guest.wait_for(f"systemctl is-active {TARGET}")
    guest.run("mount /dev/tidemark/db000.log /mnt")
    lab.wait_until_movable()
    lab.stop("east-0")
    if lab.tidemark("move", "east-0", site="east", yes=True, check=False).returncode == 0:
        with promise():
            assert comes_true(lambda: guest.attempt(f"systemctl is-active {TARGET}")[0], 20)


@shows("N87: systemctl isolate stops the engines for good, under an active target.")
def test_dovecot_outlasts_a_change_of_target(lab: Lab, guest: Guest) -> None:
    MailHost(lab, guest).await_mail_on("east-0")
    guest.run("systemctl isolate multi-user.target")
    time.sleep(10)
    with promise():
        guest.run("systemctl is-active dovecot@db000")


@shows("N88: the mapper deletes the links of an LVM volume group named tidemark.")
def test_the_mapper_spares_a_link_to_another_kind_of_device(lab: Lab, guest: Guest) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, no_start=True)
    map_on_hosts(lab, {"east-0": guest})
    guest.boot()
    guest.wait_for(f"systemctl is-active {TARGET}")
    guest.run("mknod /dev/dm-0 b 254 0; ln -s ../dm-0 /dev/tidemark/db-data")  # As LVM would.
    with promise():
        assert not comes_true(lambda: guest.attempt("test -L /dev/tidemark/db-data")[0], 20)
