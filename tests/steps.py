"""Steps that several tests of open bugs share."""

import http.client
import re
import time
from contextlib import closing
from typing import Any, Callable

import nbd

from deployment import Deployment
from harness import Lab, run, wait_until

BLOCK, MIB = 4096, 1 << 20
MAIL = b"mail".ljust(BLOCK)
HTTP_PORT = 7403
LOCAL_COPIES = ["replication.source_copies=2", "failover.move_after=2s"]
HISTORY = ["history.window=5min", "history.interval=1s"]


def small_lab(lab: Lab, hosts: int = 3, **options: Any) -> None:
    """Host N has the shard mbx00N, with the database db00N."""
    lab.up(**{"hosts": hosts, "databases": hosts, "volume_size": "16MiB", "journal_size": "8MiB",
              **options})


def edit(lab: Lab, pattern: str, replacement: str) -> None:
    text, count = re.subn(pattern, replacement, lab.config.read_text())
    assert count > 0, pattern
    lab.config.write_text(text)


def without_database(lab: Lab, database: str) -> None:
    edit(lab, rf'\[\[shards\.\w+\.volumes\]\]\nname = "{database}\.\w+"\nsize = "\w+"\n', "")


def remove_table(lab: Lab, name: str) -> None:
    edit(lab, rf"\[{name}\]\n(\w.*\n)*", "")


def start_with_port(lab: Lab, key: str = "http_address", port: int = HTTP_PORT) -> dict[str, str]:
    """Gives each node that port, starts the lab, and returns the nodes' addresses."""
    hosts = {name: one["address"] for name, one in lab.members().items() if "etcd" not in name}
    for node, host in hosts.items():
        edit(lab, rf"\[nodes\.{node}\]", f'[nodes.{node}]\n{key} = "{host}:{port}"')
    lab.start("all")
    lab.wait()
    return hosts


def fetch(host: str, path: str, port: int = HTTP_PORT) -> tuple[int, str]:
    """The status is 0 if no answer came in time."""
    try:
        with closing(http.client.HTTPConnection(host, port, timeout=3)) as connection:
            connection.request("GET", path)
            answer = connection.getresponse()
            return answer.status, answer.read().decode()
    except OSError as error:
        return 0, str(error)


def comes_true(condition: Callable[[], object], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if condition():
            return True
        time.sleep(0.2)
    return False


def await_volume(group: Lab | Deployment, site: str, volume: str) -> nbd.NBD:
    """Connects to one that may be unlisted or refused for now, as while its shard starts."""
    def connect() -> nbd.NBD:
        try:
            return group.connect(site, volume)
        except (KeyError, nbd.Error) as error:
            raise AssertionError(error) from error
    return wait_until(connect, f"{site} to serve {volume}")


def is_served_by(lab: Lab, node: str) -> bool:
    shard = lab.status(node.split("-")[0])["shards"]["mbx000"]
    return bool(shard["node"] == node and shard["serving"])


def longest_write(volume: nbd.NBD, data: bytes, goes_on: Callable[[], bool]) -> float:
    longest = 0.0
    while goes_on():
        began = time.monotonic()
        volume.pwrite(data, 0)
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.1)
    return longest


def takes_writes(site: Lab | Deployment, name: str = "east") -> bool:
    """Whether a new client can write to db000.data within 5 s."""
    lines = site.tidemark("exports", site=name, check=False).stdout.splitlines()
    uri = dict(line.split(" ", 1) for line in lines).get("db000.data")
    return bool(uri) and run("timeout", 5, "qemu-io", "-f", "raw", "-c", "write 0 4k", uri,
                             check=False).returncode == 0
