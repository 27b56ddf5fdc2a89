"""The manual's procedures work as they are printed."""

import json
import shutil
from pathlib import Path

import pytest

from deployment import Deployment
from engines import Dovecot, Machine
from harness import BIN, Lab, run, wait_until
from manual import commands
from steps import HISTORY, MAIL, await_volume, is_served_by, small_lab


def shell(group: Lab | Deployment, script: str) -> str:
    return run("env", f"--chdir={group.scratch}", f"PATH={BIN}:/usr/bin:/bin",
               f"TIDEMARK_CONFIG={group.config}", "bash", "-eo", "pipefail", "-c", script).stdout


def follow(group: Lab | Deployment, link: str) -> str:
    return shell(group, "".join(commands(link)))


def insist(lab: Lab, script: str) -> None:
    """Runs each line until it succeeds. These commands give up while something is in their way."""
    for line in script.splitlines():
        wait_until(lambda: shell(lab, line) is not None, line)


def write(lab: Lab, volume: str, data: bytes) -> None:
    await_volume(lab, "east", volume).pwrite(data, 0)
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()


def read(lab: Lab, site: str, volume: str) -> bytes:
    return await_volume(lab, site, volume).pread(len(MAIL), 0)


def test_failover_and_the_runbook(lab: Lab) -> None:
    lab.up(hosts=3, split=True, volume_size="32MiB")
    lab.load(rate=300, duration="1s")
    lab.wait_until_replicated()
    lab.kill("east")
    assert "db000.log nbd" in follow(lab, "failover.md#fail-over")
    lab.load("west", after=lab.record, rate=300, duration="1s")

    lab.start("east")
    lab.wait_for_status("east", state="fenced", problems=[])
    follow(lab, "failover.md#fail-back")
    lab.check("east", expect_all=True)
    lab.wait_until_replicated()
    assert "drill-" in follow(lab, "drills.md#rehearse-a-failover")
    follow(lab, "drills.md#compare-the-sites")
    follow(lab, "sizing.md#the-link")
    follow(lab, "scripting.md#exit-codes")
    assert "db001.log nbd" in follow(lab, "snapshots.md#snapshots")
    assert "takes writes" in follow(lab, "failover.md#the-source-was-down")
    lab.stop("east-1")
    assert "east-1" in follow(lab, "runbook.md#runbook")

    lab.kill("east")
    lab.wipe("west-etcd")
    follow(lab, "runbook.md#promote-without-etcd")
    lab.check(expect_all=True)


def test_replacing_the_authority(group: Deployment) -> None:
    group.init()
    group.start()
    group.connect("east", "db000.data").pwrite(b"mail", 0)
    old_operator = Path(shutil.copytree(group.config.parent, group.scratch / "old-operator"))
    follow(group, "replacing-the-authority.md#1-make-the-new-keys")

    nodes = [name for name in group.processes if not name.endswith(".etcd")]
    for node in nodes:
        group.processes[node].terminate()
    for node in nodes:
        group.processes[node].wait()
    group.kill("")
    group.dir = group.scratch / "mail-new"
    group.copy_bundles_out()
    for node in nodes:
        for stamp in "owner", "shards/.owner":
            (group.scratch / "data" / node / stamp).unlink()
        group.start_etcd(node)
        group.start_node(node)
    for site in "east", "west":
        wait_until(lambda: "3 of 3 answer" in group.tidemark("status", site=site).stdout, site)

    follow(group, "replacing-the-authority.md#3-sign-the-config-again")
    wait_until(lambda: group.status("east")["health"] == "OK", "the group to run again")
    assert group.connect("east", "db000.data").pread(4, 0) == b"mail"
    group.wait_until_replicated()
    assert "unreachable" in run(BIN / "tidemark", "status", site="east",
                                config=old_operator / "cluster.toml").stdout


def test_rebuilding_a_lost_site_on_new_hosts(group: Deployment) -> None:
    group.init()
    group.start()
    group.connect("east", "db000.data").pwrite(b"mail", 0)
    group.wait_until_replicated()
    group.kill("east")
    for folder in (group.scratch / "data").glob("east-*"):
        shutil.rmtree(folder)
    follow(group, "failover.md#fail-over")

    text = group.config.read_text()
    for index, old in enumerate(group.hosts["east"]):
        group.hosts["east"][index] = f"{old}0"
        text = text.replace(f"{old}:", f"{old}0:")
    group.config.write_text(text)
    group.tidemark("reload", site="west")
    shutil.copy(group.config, group.dir)
    run(BIN / "tidemark", "certs", "renew", dir=group.dir)
    for index, host in enumerate(group.hosts["east"]):
        shutil.copytree(group.dir / "hosts" / host, group.scratch / host)
        group.start_etcd(f"east-{index}")
        group.start_node(f"east-{index}")
    wait_until(lambda: group.status("east")["state"] == "fenced", "the new hosts")
    group.tidemark("rejoin", site="east", yes=True)
    group.tidemark("switchover", site="east", yes=True)
    assert group.connect("east", "db000.data").pread(4, 0) == b"mail"


def test_making_a_group_and_its_keys(group: Deployment) -> None:
    follow(group, "deployment.md#2-describe-the-group")
    follow(group, "security.md#give-everyone-a-key")
    certificate = group.scratch / "mail/hosts/192.0.2.1/tls/east-0.crt"
    before = certificate.read_bytes()
    follow(group, "security.md#renew-the-certificates")
    assert certificate.read_bytes() != before
    assert (group.scratch / "mail/keys/alice/cluster.toml").exists()


def test_everyday_orders(lab: Lab) -> None:
    small_lab(lab, hosts=2)
    write(lab, "db000.data", MAIL)
    assert "@exclusive" in follow(lab, "nbd.md#other-nbd-clients")
    follow(lab, "changing-the-group.md#changing-volumes-hosts-and-settings")
    follow(lab, "runbook.md#lag-high")
    follow(lab, "snapshots.md#lock-a-snapshot")
    assert "is locked" in lab.tidemark("snapshot", "delete", "weekly", site="west",
                                       check=False).stderr
    lab.tidemark("snapshot", "create", "mon", site="west")
    write(lab, "db001.data", MAIL)
    assert "dirty" in follow(lab, "backups.md#changed-blocks-for-other-tools")
    follow(lab, "security.md#revoke-a-key")
    wait_until(lambda: "certs revoke alice" in follow(lab, "security.md#see-who-did-what"),
               "the log to list the revocation")


@pytest.mark.own_cores
def test_patching_moving_and_replacing_hosts(lab: Lab) -> None:
    small_lab(lab, hosts=4, standby_nodes=3, set="replication.source_copies=2")
    for volume in "db000.data", "db001.data":
        write(lab, volume, MAIL)

    def await_owner(node: str) -> None:
        wait_until(lambda: is_served_by(lab, node), f"{node} to serve")
        assert read(lab, "east", "db000.data") == MAIL

    check, away, home = commands("moving.md#patch-a-host")
    insist(lab, check + away)
    await_owner("east-1")
    lab.stop("east-0")
    lab.start("east-0")
    insist(lab, home)
    await_owner("east-0")

    lab.wait_until_movable()
    lab.wipe("east-0")
    await_owner("east-1")
    lab.start("east-0")
    insist(lab, *commands("replacing-a-host.md#put-the-new-machine-in"))
    await_owner("east-0")

    for link in ("moving.md#move-a-database", "moving.md#move-only-a-copy",
                 "moving.md#empty-a-host"):
        lab.wait_until_movable()
        for site in "east", "west":
            lab.wait_for_status(site, moves=[])
        insist(lab, *commands(link))
    wait_until(lambda: not list(lab.dir.glob("data/east-0/shards/*/volumes")), "an empty host")
    wait_until(lambda: lab.status("east")["local_copies"]["mbx001"]["node"] == "east-2", "its copy")
    assert "/east-3/" in lab.exports("east")["db001.data"]
    assert read(lab, "east", "db000.data") == read(lab, "east", "db001.data") == MAIL


def test_restoring_one_host_and_failing_over_without_another(lab: Lab) -> None:
    small_lab(lab, hosts=2)
    for volume in "db000.data", "db001.data":
        write(lab, volume, MAIL)

    def await_problem(site: str, code: str) -> None:
        wait_until(lambda: code in lab.status(site)["problem_codes"], f"{code} at {site}")

    lab.stop("east-0")
    lab.wait_until_replicated()
    lab.wipe("east-0")
    lab.start("east-0")
    await_problem("east", "disk-lost")
    insist(lab, *commands("replacing-a-host.md#restore-from-the-standby"))
    assert read(lab, "east", "db000.data") == MAIL
    lab.wait_until_replicated()
    lab.wait_for_status("west", unprotected_volumes=[])

    lab.kill("east-1")
    await_problem("east", "host-away")
    follow(lab, "runbook.md#left-behind")
    lab.wait_until_replicated()
    await_problem("west", "shard-detached")
    lab.kill("east")
    lab.promote()
    await_problem("west", "withheld")
    follow(lab, "failover.md#withheld-databases")
    assert read(lab, "west", "db001.data") == MAIL


def test_going_back_to_a_point(lab: Lab) -> None:
    small_lab(lab, hosts=2, set=HISTORY)
    for volume in "db000.data", "db001.data":
        write(lab, volume, MAIL)
    written = lab.status("west")["committed_cut"]

    def later_points() -> list[int]:
        said = json.loads(lab.tidemark("drill", "status", site="west", json=True).stdout)
        return [point["cut"] for point in said["points"] if point["cut"] >= written]
    cut = str(wait_until(later_points, "a point")[0])
    for volume in "db000.data", "db001.data":
        write(lab, volume, b"spam")

    look, _ = commands("getting-data-back.md#find-the-last-good-point")
    assert "db001.data nbd" in shell(lab, look.replace("10min ago", cut))
    lab.tidemark("drill", "stop", site="west", yes=True)
    follow(lab, "getting-data-back.md#a-whole-database")
    assert read(lab, "east", "db001.data") == MAIL != read(lab, "east", "db000.data")
    lab.wait_until_replicated()
    promote, = commands("getting-data-back.md#the-whole-site")
    shell(lab, promote.replace("48160", cut))
    assert read(lab, "west", "db000.data") == MAIL


def test_importing_one_mailbox(lab: Lab) -> None:
    lab.up(no_start=True)
    script = "".join(commands("getting-data-back.md#one-mailbox"))
    for printed, here in {"sudo ": "", "/tmp": "/srv/tmp", "/mnt": "/srv",
                          "/run/dovecot-db001/conf": "/srv/dovecot.conf"}.items():
        script = script.replace(printed, here)
    with Machine(lab) as machine:
        dovecot = Dovecot(machine)
        with dovecot.lmtp() as lmtp:
            lmtp.sendmail("bob", "ann", b"Subject: lost\r\n\r\nHello\r\n")
        machine.run("bash", "-ec", f"mkdir /srv/tmp; cd /srv; {script}")
        with dovecot.imap("ann") as imap:
            assert imap.select("Restored/INBOX") == ("OK", [b"1"])
