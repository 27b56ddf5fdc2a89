"""A group that `tidemark init` made, with each host on a loopback address of its own.

Each host has only its bundle, and its programs start as the systemd units start them.
"""

import errno
import json
import os
import random
import shlex
import shutil
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import nbd

from harness import BIN, run, wait_until
from harness.client import Client
from harness.programs import Finished, words
from harness.settling import wait_until_settled


def claim_network(claim: socket.socket) -> str:
    """A loopback /24 that no other deployment gets while `claim` is open."""
    while True:
        net = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        try:
            claim.bind((f"{net}.1", 7400))
            return net
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise


class Deployment:
    def __init__(self) -> None:
        self.scratch = Path(tempfile.mkdtemp(prefix="tidemark-"))
        self.dir = self.scratch / "group"
        self.config = self.scratch / "operator" / "cluster.toml"
        self._claim = socket.socket()
        net = claim_network(self._claim)
        self.hosts = {site: [f"{net}.{first + i}" for i in range(3)]
                      for site, first in [("east", 10), ("west", 20)]}
        self.program = BIN / "tidemark"  # What a node runs at its next start.
        self.command_program = self.program
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def init(self, *arguments: object, check: bool = True, **options: object) -> Finished:
        options = {"dir": self.dir, "group": "mail", "source_hosts": self.hosts["east"],
                   "standby_hosts": self.hosts["west"], "databases": "db000,db001,db002",
                   "log_size": "64MiB", "data_size": "64MiB", "journal_size": "16MiB",
                   "save_size": "64MiB", "data_dir": self.scratch / "data", **options}
        return run(self.command_program, "init", *arguments, check=check, **options)

    def add_setting(self, table: str, lines: str) -> None:
        """To every file that `init` wrote."""
        for config in self.dir.rglob("cluster.toml"):
            text, heading = config.read_text(), f"[{table}]\n"
            text += "" if heading in text else f"\n{heading}"
            config.write_text(text.replace(heading, f"{heading}{lines}\n"))

    def copy_bundles_out(self) -> None:
        for bundle in [self.dir / "operator", *(self.dir / "hosts").iterdir()]:
            shutil.copytree(bundle, self.scratch / bundle.name, dirs_exist_ok=True)

    def etc(self, node: str) -> Path:
        """What is /etc/tidemark on the node's host."""
        site, index = node.split("-")
        return self.scratch / self.hosts[site][int(index)]

    def start_etcd(self, node: str, **changes: str) -> None:
        lines = shlex.split((self.etc(node) / "etcd.env").read_text(), comments=True)
        settings = dict(line.split("=", 1) for line in lines)
        self._spawn(f"{node}.etcd", ["etcd"], self.etc(node), settings | changes)

    def start_node(self, node: str, **settings: str) -> None:
        self._spawn(node, words(self.program, "node", config=self.etc(node) / "cluster.toml",
                                name=node), Path("/"), settings)

    def launch(self, but: str = "") -> None:
        """Starts every etcd member, and every node but the one named."""
        self.copy_bundles_out()
        for site, hosts in self.hosts.items():
            for index in range(len(hosts)):
                self.start_etcd(f"{site}-{index}")
                if f"{site}-{index}" != but:
                    self.start_node(f"{site}-{index}")

    def start(self, but: str = "") -> None:
        """The same, and waits for them to settle."""
        self.launch(but)
        wait_until(lambda: self.status("west")["promotable"], "a first image")
        wait_until(lambda: self.status("east")["serving"], "the east to serve")
        wait_until(lambda: all(copy["is_in_step"] for copy in self.shards("west")), "every copy")
        if "release-0.1.0" in self.program.parts:  # Its groups hold no config.
            return
        wait_until(lambda: all("runs on the group's config" in log.read_text()
                               for log in self.scratch.glob("*-?.log")), "the group's config")
        wait_until_settled(self.command_program, self.config)

    def kill(self, prefix: str) -> None:
        for name, process in self.processes.items():
            if name.startswith(prefix):
                process.kill()
                process.wait()

    def etcdctl(self, site: str, *arguments: object, value: bytes = b"") -> bytes:
        tls = self.dir / "tls"
        done = subprocess.run(
            words("etcdctl", *arguments, endpoints=f"https://{self.hosts[site][0]}:7401",
                  cacert=tls / "ca.crt", cert=tls / "operator.crt", key=tls / "operator.key"),
            input=value, capture_output=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def connect(self, site: str, volume: str) -> nbd.NBD:
        exports = self.tidemark("exports", site=site).stdout.splitlines()
        return Client(dict(line.split(" ", 1) for line in exports)[volume])

    def tidemark(self, *arguments: object, check: bool = True, **options: object) -> Finished:
        return run(self.command_program, *arguments, check=check, config=self.config, **options)

    def confirm(self, site: str) -> None:
        """As in Lab."""
        wait_until(lambda: self.tidemark("confirm", site=site, yes=True), f"{site} to be confirmed")

    def status(self, site: str) -> dict:
        return json.loads(self.tidemark("status", site=site, json=True, check=False).stdout)

    def shards(self, site: str) -> list[dict]:
        status = json.loads(self.tidemark("status", site=site, json=True, details=True).stdout)
        return [shard for node in status["nodes"].values() for shard in node["shards"]]

    def wait_until_replicated(self, standby: str = "west") -> None:
        """Until the standby holds all that was acknowledged before this call."""
        called = time.monotonic()

        def caught_up() -> bool:
            waited = time.monotonic() - called
            lag = self.status(standby)["lag_seconds"]
            return lag is not None and lag < waited
        wait_until(caught_up, f"{standby} to catch up")

    def doctor(self, node: str) -> Finished:
        return run(BIN / "tidemark", "doctor", config=self.etc(node) / "cluster.toml", name=node,
                   check=False)

    def workload(self, verb: str, site: str, **options: object) -> list[str]:
        return words(BIN / "tidemark-lab", verb, config=self.config, site=site,
                     record=self.scratch / "record", **options)

    def close(self) -> None:
        self.kill("")
        self._claim.close()
        for log in sorted(self.scratch.glob("*.log")):  # pytest shows this after a failure.
            ends = log.read_text().splitlines()[-3 if "etcd" in log.name else -20:]
            print(f"==> {log.name}", *ends, sep="\n")
        shutil.rmtree(self.scratch)

    def _spawn(self, name: str, line: list[str], cwd: Path, settings: dict[str, str]) -> None:
        with open(self.scratch / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(line, cwd=cwd, env=os.environ | settings,
                                                    stdout=log, stderr=log)
