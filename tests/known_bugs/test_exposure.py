"""Open bugs in what callers and keys can do to a lab of the test's own."""

import subprocess
import time
from pathlib import Path

from expected import shows
from harness import Lab

SOURCES = Path(__file__).parents[2] / "src"


def convert_record(direction: str, record: bytes) -> bytes:
    return subprocess.check_output(
        ["protoc", f"-I{SOURCES}", f"--{direction}=tidemark.wire.SiteRecord", "wire/common.proto"],
        input=record)


@shows("E1: a standby node's key can begin an epoch through etcd, which fences the source.")
def test_only_an_operator_can_begin_an_epoch(lab: Lab) -> None:
    lab.up(volume_size="32MiB")
    etcd, tls = lab.members()["west-etcd-0"], lab.dir / "tls"
    etcdctl = ["etcdctl", f"--endpoints=https://{etcd['address']}:{etcd['port']}",
               f"--cacert={tls}/ca.crt", f"--cert={tls}/west-1.crt", f"--key={tls}/west-1.key"]
    keys = subprocess.check_output([*etcdctl, "get", "--prefix", "--keys-only", "/"], text=True)
    key = next(key for key in keys.split() if key.endswith("/record"))
    stored = subprocess.check_output([*etcdctl, "get", "--print-value-only", key])[:-1]
    cut = convert_record("decode", stored).decode().split("\ncommitted {")[1].split("\n}")[0]
    record = f'format: 1 epoch {{ number: 2 source_site: "west" parent_cut {{ {cut} }} }}'
    subprocess.run([*etcdctl, "put", key], input=convert_record("encode", record.encode()))
    time.sleep(10)
    assert [lab.status(site)["role"] for site in ("east", "west")] == ["source", "target"]
