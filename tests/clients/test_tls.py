"""NBD over TLS, with qemu and libnbd."""

import json
import os
import random
import socket
import struct
from pathlib import Path

import nbd
import pytest

from config.test_certificates import ask
from config.test_roles import issue, with_key
from deployment import Deployment
from harness import BIN, run, wait_until
from steps import small_lab, start_with_port

BACKUP = Path(__file__).parents[2] / "packaging" / "tidemark-backup"
SIZE = 8 << 20
LIST, GO, EXPORT_NAME = 3, 7, 1
TLS_REQUIRED = 0x80000005


def start(group: Deployment) -> None:
    group.init(nbds=True, databases="db000", log_size="1MiB", data_size="8MiB")
    group.start()


def uris(bundle: Path, line: str) -> dict[str, str]:
    return dict(row.split(" ", 1) for row in with_key(bundle, line, check=True).stdout.splitlines())


def by(bundle: Path, uri: str) -> str:
    return f"{uri.split('?')[0]}?tls-certificates={bundle}/tls/nbd"


def connect(uri: str) -> nbd.NBD:
    client = nbd.NBD()
    client.set_uri_allow_local_file(True)
    client.connect_uri(uri)
    return client


def back_up(group: Deployment, bundle: Path) -> Path:
    group.wait_until_replicated()
    return Path(run("env", f"PATH={BIN}:{os.environ['PATH']}", BACKUP, site="west",
                    config=bundle / "cluster.toml", to=group.scratch / "backups").stdout.strip())


def test_a_backup_key_makes_a_full_and_an_incremental_backup_that_restore(group):
    start(group)
    key = issue(group.dir, "nightly", "backup").rename(group.scratch / "a key, with spaces")
    content = bytearray(random.Random(1).randbytes(SIZE))
    volume = group.connect("east", "db000.data")
    for at in range(0, SIZE, 1 << 20):
        volume.pwrite(bytes(content[at:at + (1 << 20)]), at)
    assert back_up(group, key).name.endswith("-full")
    content[4096:8192] = b"2" * 4096
    volume.pwrite(b"2" * 4096, 4096)
    second = back_up(group, key)
    assert second.name.endswith("-incremental")
    assert (second / "db000.data.qcow2").stat().st_size < SIZE // 8

    volume.pwrite(b"ruined" * 1000, 0)
    volume.shutdown()
    operator = issue(group.dir, "alice", "operator")
    with_key(operator, f"restore-backup {second} --site east --yes", check=True)
    restored = connect(uris(operator, "exports --tls --site east")["db000.data"])
    assert restored.pread(SIZE, 0) == content


def test_a_node_that_has_just_started_keeps_a_key_waiting_and_refuses_none(lab):
    """It first asks the other site for revocations, and no answer comes."""
    small_lab(lab, hosts=1, standby_nodes=1, no_start=True)
    host = start_with_port(lab, "nbds_address", 7404)["west-0"]
    key = issue(lab.dir, "alice", "operator")
    lab.link("down")

    def restart() -> None:
        starts = lab.log("west-0").count("NBD over TLS listens")
        lab.kill("west-0")
        lab.start("west-0")
        wait_until(lambda: lab.log("west-0").count("NBD over TLS listens") > starts, "its ports")

    restart()
    ask(lab, key / "tls" / "alice", b"\x08\x01", b"access")
    restart()
    with pytest.raises(nbd.Error, match="no export named"):
        connect(by(key, f"nbds://{host}:7404/unknown"))


def test_each_key_opens_only_what_its_role_allows(group):
    start(group)
    keys = {role: issue(group.dir, role + "-1", role) for role in ("operator", "backup", "viewer")}
    other = issue(group.dir, "backup-2", "backup")
    with_key(keys["backup"], "snapshot create own --site west", check=True)
    own = uris(keys["backup"], "snapshot exports own --site west")["db000.data"]
    drill = uris(keys["operator"], "drill start --site west")["db000.data"]
    live = uris(keys["operator"], "exports --tls --site east")["db000.data"]

    for uri in drill, live:
        client = connect(uri)
        client.pwrite(b"x" * (1 << 20), 0)
        assert client.pread(1 << 20, 0) == b"x" * (1 << 20)
    reader = connect(own)
    assert reader.is_read_only() and reader.pread(SIZE, 0) == bytes(SIZE)
    host = group.hosts["east"][0]
    for bundle, uri in [(keys["backup"], drill), (keys["backup"], live), (other, own),
                        (keys["viewer"], own), (keys["viewer"], live)]:
        with pytest.raises(nbd.Error, match="policy"):
            connect(by(bundle, uri))
    for role, bundle in keys.items():
        listed = run("nbdinfo", "--list", "--json", by(bundle, f"nbds://{host}:7404")).stdout
        assert bool(json.loads(listed)["exports"]) == (role == "operator")

    group.init(dir=group.scratch / "namesake")
    foreign = issue(group.scratch / "namesake", "operator-1", "operator")
    no_key = group.scratch / "no key" / "tls" / "nbd"
    no_key.mkdir(parents=True)
    for folder in foreign / "tls" / "nbd", no_key:
        (folder / "ca-cert.pem").write_bytes((group.dir / "tls" / "ca.crt").read_bytes())
        done = run("nbdinfo", "--list", f"nbds://{host}:7404?tls-certificates={folder}",
                   check=False)
        assert done.returncode != 0 and "db000" not in done.stdout + done.stderr

    with socket.create_connection((host, 7404)) as plain:
        stream = plain.makefile("rb")
        assert stream.read(18).startswith(b"NBDMAGICIHAVEOPT")
        plain.sendall(struct.pack(">I", 3))
        for option, data in (LIST, b""), (GO, struct.pack(">I10sH", 10, b"db000.data", 0)):
            plain.sendall(b"IHAVEOPT" + struct.pack(">II", option, len(data)) + data)
            _, answered, kind, length = struct.unpack(">QIII", stream.read(20))
            assert (answered, kind) == (option, TLS_REQUIRED)
            assert b"db000" not in stream.read(length)
        plain.sendall(b"IHAVEOPT" + struct.pack(">II", EXPORT_NAME, 10) + b"db000.data")
        assert stream.read() == b""

    group.tidemark("certs", "revoke", "backup-1", site="west")

    def is_cut_off() -> bool:
        try:
            return not reader.pread(4096, 0)
        except nbd.Error:
            return True
    wait_until(is_cut_off, "the revoked key's connection to end")
    with pytest.raises(nbd.Error, match="policy"):
        connect(own)
