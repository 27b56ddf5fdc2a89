"""Who may talk to a node or to etcd, and who may read a node's files."""

import json
import os
import resource
import socket
import ssl
import struct
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Lab, run, wait_until

# Written from docs/formats/channel.md and the .proto files, since `tidemark` checks first.
PREAMBLE = b"TMCH" + struct.pack("<I", 1)
FRAME = struct.Struct("<BQII")
MESSAGE, HELLO, REFUSAL, KEEP_ALIVE = 1, 2, 4, 5
FREEZE = b"\x08\x01\x20\x01"
ENTER_EPOCH_2 = b"\x08\x01\x1a\x08\x08\x02\x12\x04west"


class Refused(Exception):
    pass


def ask(lab: Lab, identity: Path | None, request: bytes = b"", service: bytes = b"admin") -> bytes:
    """Sends one message to west-0, showing IDENTITY.crt, and gives the answer. That is empty if
    the node keeps the channel open without answering."""
    context = ssl.create_default_context(cafile=lab.dir / "tls" / "ca.crt")
    context.check_hostname = False
    if identity:
        context.load_cert_chain(f"{identity}.crt", f"{identity}.key")
    hello = (b"\x0a" + bytes([len(service)]) + service + b"\x11" + os.urandom(8)
             + b"\x28\x80\x80\x80\x80\x80\x01"  # A silence limit of 34 s.
             + b"\x38\x04")  # Generation 4.
    node = lab.members()["west-0"]
    with context.wrap_socket(socket.create_connection((node["address"], node["port"]))) as peer:
        peer.sendall(PREAMBLE + FRAME.pack(HELLO, 0, len(hello), 0) + hello
                     + FRAME.pack(MESSAGE, 0, len(request), 0) + request)
        stream = peer.makefile("rb")
        assert stream.read(len(PREAMBLE)) == PREAMBLE
        while header := stream.read(FRAME.size):
            kind, _, head, body = FRAME.unpack(header)
            content = stream.read(head + body)
            if kind in (MESSAGE, KEEP_ALIVE):
                return content
            if kind == REFUSAL:
                raise Refused(content.decode())
        raise Refused("closed")


def etcd_put(lab: Lab, identity: Path | None) -> bool:
    member = lab.members()["west-etcd-0"]
    shown = [f"--cert={identity}.crt", f"--key={identity}.key"] if identity else []
    return run("etcdctl", "put", "probe", "value", *shown, cacert=lab.dir / "tls" / "ca.crt",
               endpoints=f"https://{member['address']}:{member['port']}",
               check=False).returncode == 0


def certificate(lab: Lab, subject: str, signed_by: Lab) -> Path:
    name, tls = lab.scratch / os.urandom(4).hex(), signed_by.dir / "tls"
    run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
        "-subj", subject, "-CA", tls / "ca.crt", "-CAkey", tls / "ca.key",
        "-keyout", f"{name}.key", "-out", f"{name}.crt")
    return name


def assert_still_the_standby(lab: Lab) -> None:
    lab.load(rate=200, duration="1s")
    lab.wait_until_replicated()
    assert lab.status("west")["epoch"] == 1


def test_peer_with_no_certificate_or_another_groups_is_refused(make_lab):
    lab, other = make_lab(), make_lab()
    lab.up()
    other.up(no_start=True)
    operator, stranger = lab.dir / "tls" / "operator", other.dir / "tls" / "operator"
    assert b"mbx000" in ask(lab, operator) and etcd_put(lab, operator)
    for identity in (None, stranger):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            ask(lab, identity, ENTER_EPOCH_2)
        assert not etcd_put(lab, identity)
    # Two groups may share an authority.
    with pytest.raises(Refused, match="group"):
        ask(lab, certificate(lab, "/O=another/OU=operator/CN=operator", lab), ENTER_EPOCH_2)
    with pytest.raises(Refused):
        ask(lab, lab.dir / "tls" / "west-etcd-0", ENTER_EPOCH_2)
    assert_still_the_standby(lab)


def test_only_an_operators_certificate_gives_orders(lab):
    lab.up()
    tls = lab.dir / "tls"
    for node in ("east-0", "west-1"):
        for order in (FREEZE, ENTER_EPOCH_2):
            assert b"only an operator's certificate" in ask(lab, tls / node, order)
    assert "operator" in lab.promote(check=False, identity="west-1").stderr
    assert_still_the_standby(lab)
    assert b"only an operator's" not in ask(lab, tls / "operator", FREEZE)


def test_promote_with_a_nodes_certificate_under_another_name_changes_nothing(lab):
    lab.up()
    tls = lab.dir / "tls"
    for kind in ("crt", "key"):
        (tls / f"admin.{kind}").symlink_to(tls / f"west-1.{kind}")
    refused = lab.promote(check=False, identity="admin")
    assert refused.returncode != 0 and "operator" in refused.stderr
    assert_still_the_standby(lab)


def test_only_the_source_and_the_other_copy_may_ship(lab):
    lab.up(standby_nodes=3)
    assert ask(lab, lab.dir / "tls" / "east-0", service=b"ship/mbx000") == b""
    for identity in ("operator", "west-2"):
        with pytest.raises(Refused):
            ask(lab, lab.dir / "tls" / identity, service=b"ship/mbx000")


def test_data_sockets_and_keys_are_for_their_owner_only(lab):
    umask = os.umask(0)
    try:
        lab.up(journal_size="1MiB")
    finally:
        os.umask(umask)
    lab.link("down")
    lab.load(rate=2000, duration="2s")  # Overflows the journals, so that backlog files exist too.
    lab.link("up")
    lab.wait_until_replicated()
    lab.stop("east", "west")
    lab.start("east-0")
    wait_until((lab.dir / "data" / "east-0" / "nbd.sock").exists, "the NBD socket")
    lab.pause("east-0")
    paths = [*lab.dir.glob("tls/*.key"), *lab.dir.glob("data/??st-?"),
             *lab.dir.glob("data/??st-?/**/*")]
    assert {"ca.key", "nbd.sock", "backlog", "db000.log"} <= {path.name for path in paths}
    assert [path for path in paths if path.stat().st_mode & 0o077] == []


def test_a_data_folder_that_was_made_by_hand_is_closed_to_others(lab):
    lab.up(hosts=1)
    folder = lab.dir / "data" / "west-0"
    lab.stop("west-0")
    folder.chmod(0o755)
    lab.start("west-0")
    lab.wait_until_on_every_copy()
    assert folder.stat().st_mode & 0o777 == 0o700


def resident_kib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 10


def test_callers_that_send_nothing_take_little_memory(lab):
    lab.up(hosts=1, volume_size="32MiB")
    node, callers = lab.members()["west-0"], 900
    before = resident_kib(node["pid"])
    with ExitStack() as connections:
        for _ in range(callers):
            connections.enter_context(socket.create_connection((node["address"], node["port"])))
        wait_until(lambda: lab.status("west")["promotable"], "an answer to a later caller")
        assert (resident_kib(node["pid"]) - before) / callers < 16


def test_callers_that_send_one_byte_take_little_memory(lab):
    lab.up(hosts=1, volume_size="32MiB")
    node, callers = lab.members()["west-0"], 3000
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    before = resident_kib(node["pid"])
    with ExitStack() as connections:
        for _ in range(callers):
            caller = socket.create_connection((node["address"], node["port"]))
            connections.enter_context(caller).sendall(b"\x16")
        wait_until(lambda: "west-0" in json.loads(lab.tidemark(
            "status", site="west", json=True, details=True, local=True).stdout)["nodes"],
            "an answer to a later caller")
        assert (resident_kib(node["pid"]) - before) / callers < 16
