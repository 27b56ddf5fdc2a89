"""The standby's etcd restarts. Only a restart of most members at once can be a restore."""

import base64
import json

import pytest

from harness import Lab, run, wait_until
from steps import BLOCK, MAIL, small_lab


def listed_runs(lab: Lab) -> bytes:
    tls = lab.dir / "tls"
    members = [one for name, one in lab.members().items() if name.startswith("west-etcd")]
    reply = run("nsenter", f"--net=/proc/{members[0]['pid']}/ns/net", "etcdctl", "get", "--prefix",
                "/tidemark/", write_out="json", cacert=tls / "ca.crt", cert=tls / "operator.crt",
                key=tls / "operator.key", endpoints=f"https://{members[0]['address']}:2379")
    keys = {base64.b64decode(one["key"]).rsplit(b"/", 1)[1]: one.get("value", "")
            for one in json.loads(reply.stdout)["kvs"]}
    return base64.b64decode(keys[b"continuity"])


def test_a_promotion_is_not_repeated_on_a_backup_of_etcd(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.kill("east")
    lab.wait_until_on_every_copy()
    lab.kill("west-1")
    lab.snapshot("west-etcd")
    lab.promote()
    lab.connect("west", "db000.data").pwrite(MAIL, 0)
    lab.kill("west")
    lab.roll_back("west-etcd")
    lab.start("west-etcd", "west-1")

    def is_refused() -> bool:
        promoted = lab.promote(check=False)
        if promoted.returncode == 0:
            pytest.fail("it was promoted again")
        return "--without-node NAME\n  west-0" in promoted.stderr
    wait_until(is_refused, "the refusal")
    lab.start("west-0")
    wait_until(lambda: lab.promote(), "the first promotion to be confirmed")
    assert lab.connect("west", "db000.data").pread(BLOCK, 0) == MAIL


def test_a_rolling_restart_beside_a_dead_node_bars_no_failover(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.connect("east", "db000.data").pwrite(MAIL, 0)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.wait_until_on_every_copy()
    lab.kill("west-0")
    lab.wait_for_status("west", leader="west-1")
    for member in "west-etcd-0", "west-etcd-1", "west-etcd-2":
        before = wait_until(lambda: listed_runs(lab), "the list of runs")
        lab.kill(member)
        lab.start(member)
        wait_until(lambda: listed_runs(lab) != before, f"{member} to be listed again")
    lab.kill("west-etcd-2")
    lab.promote()
    assert lab.connect("west", "db000.data").pread(BLOCK, 0) == MAIL
