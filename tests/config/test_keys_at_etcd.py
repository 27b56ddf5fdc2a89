"""A key that `certs issue` has replaced is shut out of etcd, as docs/security.md says."""

import shutil
import ssl
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path

from deployment import Deployment
from harness import BIN, run, wait_until

CLIENT_PORT, PEER_PORT = 7401, 7402
MEMBERS = ["west-0", "west-1", "west-2"]


def admissions(group: Deployment, tls: Path, name: str) -> list[bool]:
    """Whether that key can write each member, and call it as a peer."""
    context = ssl.create_default_context(cafile=tls / "ca.crt")
    context.load_cert_chain(tls / f"{name}.crt", tls / f"{name}.key")

    def answers(host: str, port: int, method: str, path: str, body: str | None = None) -> bool:
        try:
            with closing(HTTPSConnection(host, port, context=context, timeout=30)) as connection:
                connection.request(method, path, body)
                return connection.getresponse().status == 200
        except OSError:
            return False
    return [answer for host in group.hosts["west"] for answer in (
        answers(host, CLIENT_PORT, "POST", "/v3/kv/put", '{"key": "eA=="}'),
        answers(host, PEER_PORT, "GET", "/members"))]


def test_etcd_refuses_every_certificate_of_a_replaced_key(group: Deployment) -> None:
    group.init()
    for settings in group.dir.rglob("etcd.env"):  # As 0.3.0 wrote them.
        lines = settings.read_text().splitlines(keepends=True)
        settings.write_text("".join(line for line in lines if "CRL" not in line))
    tls, first, renewed = group.dir / "tls", group.scratch / "first", group.scratch / "renewed"
    shutil.copytree(tls, first)
    run(BIN / "tidemark", "certs", "renew", dir=group.dir)
    shutil.copytree(tls, renewed)
    group.copy_bundles_out()
    for member in MEMBERS:
        group.start_etcd(member)
    replaced = {"west-1": "node", "west-etcd-2": "etcd", "operator": "operator"}
    wait_until(lambda: all(all(admissions(group, first, name)) for name in replaced), "etcd")

    for name, role in replaced.items():
        run(BIN / "tidemark", "certs", "issue", name, dir=group.dir, role=role)
    group.copy_bundles_out()
    for member in MEMBERS:
        group.kill(f"{member}.etcd")
        group.start_etcd(member)
        wait_until(lambda: all(admissions(group, first, "west-0")), "a key that was not replaced")
    for name in replaced:
        assert not any(admissions(group, first, name) + admissions(group, renewed, name)), name
    for name in "west-1", "west-etcd-2":
        wait_until(lambda: all(admissions(group, tls, name)), "the new key")
