"""A lab in a folder of its own. Keyword arguments become options, as in programs.words."""

import json
import re
import shutil
import subprocess
import tempfile
import time
import tomllib
from functools import partialmethod
from pathlib import Path
from typing import Any

import nbd

from .client import Client
from .programs import BIN, Finished, run, wait_until, words
from .settling import wait_until_settled

Status = dict[str, Any]


class Lab:
    def __init__(self, name: str = "lab") -> None:
        self.scratch = Path(tempfile.mkdtemp(prefix="tidemark-"))  # Removed by close().
        self.scratch.chmod(0o755)  # Engines such as PostgreSQL do not run as root.
        self.dir = self.scratch / name
        self.config = self.dir / "cluster.toml"
        self.record = self.scratch / "record"
        self._background: list[subprocess.Popen[bytes]] = []

    def command(self, verb: str, *arguments: object, check: bool = True,
                **options: object) -> Finished:
        """Any `tidemark-lab VERB --dir`."""
        return run(BIN / "tidemark-lab", verb, *arguments, check=check, dir=self.dir, **options)

    def tidemark(self, *arguments: object, check: bool = True, **options: object) -> Finished:
        """Any `tidemark ... --config`."""
        return run(BIN / "tidemark", *arguments, check=check, config=self.config, **options)

    def up(self, **options: Any) -> None:
        """Small unless told otherwise: 2 hosts, 4 databases and 2 standby nodes."""
        options = {"hosts": 2, "volume_size": "256MiB", **options}
        self.command("up", **options)
        if not options.get("no_start") and not options.get("no_replication"):
            wait_until_settled(BIN / "tidemark", self.config)

    def wait(self) -> None:
        """As `up` does, for a lab that the test has started."""
        self.command("wait")
        wait_until_settled(BIN / "tidemark", self.config)

    link = partialmethod(command, "link")
    kill = partialmethod(command, "kill")
    power_cut = partialmethod(command, "power-cut")
    slow = partialmethod(command, "slow")
    stop = partialmethod(command, "stop")
    start = partialmethod(command, "start")
    pause = partialmethod(command, "pause")
    resume = partialmethod(command, "resume")
    wipe = partialmethod(command, "wipe")
    snapshot = partialmethod(command, "snapshot")
    roll_back = partialmethod(command, "roll-back")
    fill = partialmethod(command, "fill")
    free = partialmethod(command, "free")
    isolate = partialmethod(command, "isolate")
    reconnect = partialmethod(command, "reconnect")

    def members(self) -> dict[str, dict[str, Any]]:
        """By name: state, pid, address, port and data_dir."""
        return json.loads(self.command("ps", json=True).stdout)

    def part(self, ones: list[str], others: list[str]) -> None:
        """Drops all that passes between these members, and nothing else."""
        members = self.members()
        for senders, receivers in (ones, others), (others, ones):
            addresses = ", ".join(members[name]["address"] for name in senders)
            for member in (members[name] for name in receivers):
                run("nsenter", f"--target={member['pid']}", "--net", "nft",
                    f"add rule ip lab faults ip saddr {{ {addresses} }} "
                    f"ip daddr {member['address']} drop")

    def volume_file(self, node: str, shard: str, volume: str) -> Path:
        return self.dir / "data" / node / "shards" / shard / "volumes" / volume

    def status(self, site: str) -> Status:
        return json.loads(self.tidemark("status", site=site, json=True, local=True).stdout)

    def wait_for_status(self, site: str, timeout: float = 60, **expected: object) -> Status:
        def matching() -> Status:
            status = self.status(site)
            assert all(status[key] == value for key, value in expected.items()), status
            return status
        return wait_until(matching, f"{site} to report {expected}", timeout)

    def wait_until_movable(self, source: str = "east") -> None:
        def movable() -> bool:
            shards = self.status(source)["shards"].values()
            assert shards and all(one["serving"] and one["can_hand_over"] for one in shards), shards
            return True
        wait_until(movable, "every shard to be ready for a handover")

    def isolate_source(self) -> None:
        """Takes the link down, and waits until no channel is left that could deliver later."""
        self.link("down")
        wait_until(lambda: not any(shard["is_connected"] for node in json.loads(self.tidemark(
            "status", site="east", json=True, details=True, local=True).stdout)["nodes"].values()
            for shard in node["shards"]), "the channels to close")

    def wait_until_replicated(self, standby: str = "west", timeout: float = 60) -> None:
        """Until the standby's lag shows that it holds all that was answered before this call."""
        called = time.monotonic()

        def caught_up() -> bool:
            waited = time.monotonic() - called
            status = self.status(standby)
            lag = status["lag_seconds"]
            assert status["promotable"] and lag is not None and lag < waited, status
            return True
        wait_until(caught_up, f"{standby} to catch up", timeout)

    def wait_until_on_every_copy(self, standby: str = "west", detached: str = "") -> None:
        """Until every copy holds the committed cut. One is enough to commit a cut, so a test that
        loses a copy waits for this, after the last cut can have crossed."""
        nodes = tomllib.loads(self.config.read_text())["nodes"]
        expected = {name for name, node in nodes.items() if node["site"] == standby}

        def in_step() -> bool:
            said = self.tidemark("status", site=standby, json=True, local=True, details=True)
            answers = json.loads(said.stdout)["nodes"]
            assert answers.keys() == expected and all(
                copy["is_in_step"] or copy["name"] == detached
                for node in answers.values() for copy in node["shards"]), answers
            return True
        wait_until(in_step, f"every copy in {standby} to be in step")

    def exports(self, site: str) -> dict[str, str]:
        """Each volume's NBD URI."""
        lines = self.tidemark("exports", site=site).stdout.splitlines()
        return dict(line.split(" ", 1) for line in lines)

    def connect(self, site: str, volume: str) -> nbd.NBD:
        return Client(self.exports(site)[volume])

    def promote(self, site: str = "west", check: bool = True, **options: object) -> Finished:
        return self.tidemark("promote", check=check, site=site, yes=True, **options)

    def confirm(self, site: str) -> None:
        """For a source that was down as a whole, while the other site is silent."""
        wait_until(lambda: self.tidemark("confirm", site=site, yes=True), f"{site} to be confirmed")

    def load(self, site: str = "east", check: bool = True, **options: object) -> Finished:
        """Runs the mail load to its end. Give it `rate` and `duration`."""
        return run(*self._workload("load", site, options), check=check)

    def start_load(self, site: str = "east", **options: object) -> subprocess.Popen[bytes]:
        """Returns once it has connected, since a fault before that would end it."""
        load = self.spawn("load", *self._workload("load", site, options))

        def is_connected() -> bool:
            exports = json.loads(self.tidemark("exports", site=site, json=True).stdout)
            return all(export["in_use"] is not False for export in exports
                       if re.fullmatch(r"db\d+\.(log|data)", export["volume"]))
        wait_until(lambda: load.poll() is not None or is_connected(), "the load to connect")
        return load

    def check(self, site: str = "west", check: bool = True, may_withhold: bool = False,
              **options: object) -> Finished:
        """Checks a site's image against what the load recorded."""
        done = run(*self._workload("check", site, options), check=check)
        if done.returncode == 0 and not may_withhold:
            assert not (json.loads(done.stdout)["withheld_databases"] if options.get("json")
                        else "each is withheld" in done.stdout), done.stdout
        return done

    def spawn(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        """Starts a program that ends with the lab at the latest. Its output is `log(name)`."""
        with open(self.dir / "logs" / f"{name}.log", "ab") as log:
            process = subprocess.Popen(words(*arguments), stdin=subprocess.DEVNULL, stdout=log,
                                       stderr=log)
        self._background.append(process)
        return process

    def log(self, name: str) -> str:
        return (self.dir / "logs" / f"{name}.log").read_text(errors="replace")

    def log_ends(self) -> str:
        ends = []
        for path in sorted(self.dir.glob("logs/*.log")):
            lines = self.log(path.stem).splitlines()[-3 if "etcd" in path.stem else -40:]
            ends += [f"==> {path.name}", *lines]
        return "\n".join(ends)

    def close(self) -> None:
        for process in self._background:
            process.kill()
        self.command("down")  # Before the wait: a client of a paused node may be unable to die.
        for process in self._background:
            process.wait()
        shutil.rmtree(self.scratch)

    def _workload(self, verb: str, site: str, options: dict[str, object]) -> list[str]:
        options = {"record": self.record, **options}
        return words(BIN / "tidemark-lab", verb, config=self.config, site=site, **options)
