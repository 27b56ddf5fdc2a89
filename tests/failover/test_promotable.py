"""A standby says that it is promotable only if `promote` would work, and that needs no space."""

import json
import os
import shutil
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Iterator

import nbd
import pytest

from deployment import Deployment
from harness import BIN, run, wait_until
from loop_disks import mount_disk

MIB = 1 << 20


@pytest.fixture
def mounts(group: Deployment) -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack
        group.kill("")


def fill(folder: Path) -> None:
    with open(folder / "filler", "ab") as filler:
        for step in (16 * MIB, 64 << 10, 4096):
            with suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)


def wait_for_problem(group: Deployment, site: str, text: str) -> dict:
    def named() -> dict:
        status = group.status(site)
        assert any(text in problem for problem in status["problems"]), status["problems"]
        return status
    return wait_until(named, text)


def promote_and_use(group: Deployment, mail: bytes) -> None:
    group.kill("east")
    assert group.status("west")["promotable"]
    group.tidemark("promote", site="west", yes=True)
    for database in ("db000", "db001", "db002"):
        client = group.connect("west", f"{database}.log")
        assert client.pread(len(mail), 0) == mail
        client.pwrite(b"new mail", 8 * MIB, nbd.CMD_FLAG_FUA)


def start_with_mail(group: Deployment) -> bytes:
    group.start()
    mail = os.urandom(MIB)
    for database in ("db000", "db001", "db002"):
        group.connect("east", f"{database}.log").pwrite(mail, 0)
    group.wait_until_replicated()
    return mail


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_a_standby_whose_disks_something_else_has_filled_is_promoted(group, mounts, file_system):
    disks = [group.scratch / "data" / f"west-{index}" for index in range(3)]
    for disk in disks:
        mount_disk(mounts, disk, file_system, 400 * MIB)
    # This one has room only for a part of the reserve.
    with open(disks[0] / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disks[0]).free - 90 * MIB)
    group.init()
    mail = start_with_mail(group)
    for disk in disks:
        fill(disk)
    group.kill("east")
    for node in ("west-0", "west-1"):
        group.processes[node].kill()
        group.processes[node].wait()
        group.start_node(node)
    wait_until(lambda: (status := group.status("west"))["promotable"]
               and "Connection refused" not in str(status["problems"]), "the restarts")
    promote_and_use(group, mail)


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_nodes_that_fill_their_disk_leave_room_for_etcd(group, mounts, file_system):
    disk = group.scratch / "west"
    mount_disk(mounts, disk, file_system, 1024 * MIB)
    group.init(data_size="256MiB")
    for settings in [*group.dir.rglob("cluster.toml"), *group.dir.rglob("etcd.env")]:
        settings.write_text(settings.read_text().replace("/data/west-", "/west/west-"))
    mail = start_with_mail(group)
    with open(disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - 128 * MIB)
    client = group.connect("east", "db000.data")
    for offset in range(0, 160 * MIB, MIB):
        client.pwrite(mail, offset)
    wait_for_problem(group, "west", "the disk is full")
    assert shutil.disk_usage(disk).free > 48 * MIB
    promote_and_use(group, mail)


def test_a_dead_etcd_member_warns_and_a_lost_majority_is_not_promotable(group):
    group.init()
    group.start()
    group.kill("west-2.etcd")
    status = wait_for_problem(group, "west", f"no answer from {group.hosts['west'][2]}:7401")
    assert status["promotable"] and status["silent_etcd_members"] == 1
    assert group.status("east")["survives_one_loss"] is False

    group.kill("west-1.etcd")
    assert not wait_for_problem(group, "west", "has no majority")["promotable"]
    assert "only --without-etcd" in group.tidemark("status", site="west").stdout
    assert "has no majority" in group.tidemark("doctor", check=False).stdout
    group.start_etcd("west-1")
    wait_until(lambda: group.status("west")["promotable"], "etcd's return to show")


def test_etcds_space_alarm_is_named_until_it_is_disarmed(group):
    group.init()
    for settings in group.dir.rglob("etcd.env"):
        settings.write_text(settings.read_text() + 'ETCD_QUOTA_BACKEND_BYTES="4000000"\n')
    group.start()
    with pytest.raises(AssertionError, match="space exceeded"):
        for key in range(100):
            group.etcdctl("west", "put", f"other/{key}", value=b"x" * 400_000)
    status = wait_for_problem(group, "west", "etcdctl alarm disarm")
    assert not status["promotable"] and status["health"] == "CRITICAL"
    assert "space alarm" in group.tidemark("doctor", check=False).stdout

    deleted = group.etcdctl("west", "del", "--prefix", "other/", "--write-out=json")
    group.etcdctl("west", "compact", "--physical", json.loads(deleted)["header"]["revision"])
    group.etcdctl("west", "defrag", "--cluster")
    group.etcdctl("west", "alarm", "disarm")
    wait_until(lambda: group.status("west")["promotable"], "the alarm's end to show")
    group.tidemark("promote", site="west", yes=True)


def test_certificates_warn_before_they_expire_and_end_promotability_when_they_do(group):
    def metric(name: str) -> float:
        with urllib.request.urlopen(f"http://{group.hosts['west'][0]}:7403/metrics") as page:
            lines = page.read().decode().splitlines()
        values = [float(line.split()[-1]) for line in lines if line.startswith(f"tidemark_{name}")]
        assert values, "the node has no fresh view of its site"
        return min(values)

    def renew(days: int) -> None:
        run(BIN / "tidemark", "certs", "renew", dir=group.dir, days=days)
        group.copy_bundles_out()

    group.init(http=True)
    group.start()
    renew(10)
    status = wait_for_problem(group, "west", "certificates expire, the first in")
    assert status["promotable"] and status["health"] == "WARNING"
    assert "operator.crt expires in" in group.tidemark("promote", site="west", check=False).stderr
    wait_until(lambda: 9 < metric("site_certificate_seconds_left") / 86400 <= 10, "the metric")

    # Open connections outlive the certificate, so only a node that watches the site can tell.
    certificate = group.etc("west-1") / "tls" / "west-1.crt"
    issuer = group.dir / "tls" / "issuers" / "west"
    request = group.scratch / "request"
    run("openssl", "req", "-new", "-key", certificate.with_suffix(".key"), "-subj",
        "/O=mail/OU=node/CN=west-1", "-out", request)
    expired = run("openssl", "x509", "-req", "-in", request, "-CA", f"{issuer}.crt", "-CAkey",
                  f"{issuer}.key", "-days", "-1").stdout
    certificate.write_text(expired + Path(f"{issuer}.crt").read_text())
    wait_until(lambda: metric("site_promotable") == 0, "the expiry to show")
    renew(365)
    wait_until(lambda: metric("site_promotable") == 1, "the renewal to show")
