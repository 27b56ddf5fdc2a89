"""Reports and guards go by the certificate that a node or a command really uses."""

import re
import shutil
from pathlib import Path

from harness import BIN, Lab, run, wait_until
from steps import small_lab


def issue(lab: Lab, days: int, group: str = "") -> Path:
    """New certificates under the lab's authority. Gives their folder."""
    folder = lab.scratch / "issued"
    shutil.copytree(lab.dir / "tls", folder / "tls")
    text = re.sub(r"(?m)^tls_dir.*\n", "", lab.config.read_text())
    (folder / "cluster.toml").write_text(
        re.sub(r"(?m)^group = .*$", f'group = "{group}"', text) if group else text)
    run(BIN / "tidemark", "certs", "renew", dir=folder, days=days)
    return folder / "tls"


def codes(lab: Lab) -> list[str]:
    return lab.status("west")["problem_codes"]


def test_status_warns_of_the_operators_certificate(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    shutil.copy(issue(lab, 10) / "operator.crt", lab.dir / "tls")
    status = lab.status("west")
    assert "certificate-expiry" in status["problem_codes"] and status["health"] != "OK"
    assert status["certificate_seconds_left"] <= 10 * 24 * 3600


def test_a_failed_renewal_does_not_end_the_warning(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=3)
    node = "west-1" if lab.status("west")["leader"] == "west-0" else "west-0"
    file = lab.dir / f"tls/{node}.crt"
    good = file.read_bytes()
    shutil.copy(issue(lab, 10) / file.name, file)
    wait_until(lambda: "certificate-expiry" in codes(lab), "the warning")
    file.write_bytes(b"")
    wait_until(lambda: {"certificate-unusable", "certificate-expiry"} <= set(codes(lab)), "both")
    file.write_bytes(good)
    lab.wait_for_status("west", problem_codes=[])


def test_a_running_node_keeps_its_last_good_certificate_for_etcd(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    for node in "west-0", "west-1":
        (lab.dir / f"tls/{node}.crt").write_bytes(b"")
    lab.stop("west-etcd")
    lab.start("west-etcd")
    lab.wait_until_replicated(timeout=30)


def test_another_groups_operator_cannot_limit_the_link(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    keys = issue(lab, 100, "trial")
    for kind in "crt", "key":
        shutil.copy(keys / f"operator.{kind}", lab.dir / f"tls/trial.{kind}")
    refused = lab.tidemark("limit", "100kB/s", site="east", identity="trial", check=False)
    assert refused.returncode == 1 and "is for group 'trial'" in refused.stderr
