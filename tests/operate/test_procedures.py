"""The manual's procedures work as they are printed."""

import shutil
from pathlib import Path

from deployment import Deployment
from harness import BIN, Lab, run, wait_until
from manual import commands


def shell(group: Lab | Deployment, script: str) -> str:
    return run("env", f"--chdir={group.scratch}", f"PATH={BIN}:/usr/bin:/bin",
               f"TIDEMARK_CONFIG={group.config}", "bash", "-eo", "pipefail", "-c", script).stdout


def follow(group: Lab | Deployment, link: str) -> str:
    return shell(group, "".join(commands(link)))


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
    wait_until(lambda: group.status("east")["health"] == "OK", "the group to run again")

    follow(group, "replacing-the-authority.md#3-sign-the-config-again")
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
