"""Open bugs of certificates, and of who may give orders."""

import os
import re
import shutil
import time
from pathlib import Path

from deployment import Deployment
from expected import promise, shows
from harness import BIN, Lab, run, wait_until
from steps import MIB, comes_true, small_lab


def issue(lab: Lab, days: int, group: str = "") -> Path:
    """New certificates under the lab's authority. Gives their folder."""
    folder = lab.scratch / "issued"
    shutil.copytree(lab.dir / "tls", folder / "tls")
    text = re.sub(r"(?m)^tls_dir.*\n", "", lab.config.read_text())
    (folder / "cluster.toml").write_text(
        re.sub(r"(?m)^group = .*$", f'group = "{group}"', text) if group else text)
    run(BIN / "tidemark", "certs", "renew", dir=folder, days=days)
    return folder / "tls"


def warns(lab: Lab) -> bool:
    return "certificate-expiry" in lab.status("west")["problem_codes"]


@shows("N56: status says OK with 10 days left on the operator's certificate.")
def test_status_warns_of_the_operators_certificate(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    shutil.copy(issue(lab, 10) / "operator.crt", lab.dir / "tls")
    lab.status("west")
    with promise():
        assert comes_true(lambda: warns(lab), 5)


@shows("N56: a renewal that leaves an unloadable file ends the warning for the old certificate.")
def test_a_failed_renewal_does_not_end_the_warning(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=3)
    node = "west-1" if lab.status("west")["leader"] == "west-0" else "west-0"
    shutil.copy(issue(lab, 10) / f"{node}.crt", lab.dir / "tls")
    wait_until(lambda: warns(lab), "the warning")
    (lab.dir / f"tls/{node}.crt").write_bytes(b"")
    with promise():
        assert not comes_true(lambda: not warns(lab), 40)


@shows("N57: limit takes the key of another group under the same authority.")
def test_another_groups_operator_cannot_limit_the_link(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    keys = issue(lab, 100, "trial")
    for kind in "crt", "key":
        shutil.copy(keys / f"operator.{kind}", lab.dir / f"tls/trial.{kind}")
    lab.tidemark("limit", "100kB/s", site="east", identity="trial", check=False)
    time.sleep(5)
    lab.connect("east", "db000.data").pwrite(os.urandom(6 * MIB), 0)
    with promise():
        lab.wait_until_replicated(timeout=15)


@shows("N58: a certificate file that cannot be loaded cuts a running node off from etcd.")
def test_a_running_node_keeps_its_last_good_certificate_for_etcd(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    for node in "west-0", "west-1":
        (lab.dir / f"tls/{node}.crt").write_bytes(b"")
    lab.stop("west-etcd")
    lab.start("west-etcd")
    with promise():
        lab.wait_until_replicated(timeout=30)


@shows("K31: any node's key can change every record in its site's etcd.")
def test_a_nodes_key_cannot_delete_its_sites_records(group: Deployment) -> None:
    group.init(log_size="1MiB", data_size="1MiB")
    group.start()
    node = "west-1" if group.status("west")["leader"] == "west-0" else "west-0"
    tls = group.dir / "tls"
    done = run("etcdctl", "del", "", prefix=True, cacert=tls / "ca.crt", cert=tls / f"{node}.crt",
               key=tls / f"{node}.key", endpoints=f"https://{group.hosts['west'][0]}:7401",
               dial_timeout="60s", command_timeout="60s", check=False)
    with promise():
        assert done.returncode != 0
