"""A group as its operator sees it: a config file and the `tidemark` command."""

import json
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from harness import BIN, run, wait_until
from harness.programs import Finished, words

from .client import connect
from .record import LANE_BYTES, Image, Lane, now

PATIENCE = 60


class Group:
    def __init__(self, config: Path) -> None:
        self.config = config
        self.settings = tomllib.loads(config.read_text())

    def other(self, site: str) -> str:
        return next(name for name in self.settings["sites"] if name != site)

    def nodes(self, site: str) -> list[str]:
        return [name for name, node in self.settings["nodes"].items() if node["site"] == site]

    def order(self, site: str, *verb: str, check: bool = True, **options: object) -> Finished:
        return run(BIN / "tidemark", *verb, check=check, config=self.config, site=site, **options)

    def status(self, site: str) -> dict[str, Any]:
        done = self.order(site, "status", json=True, details=True, local=True)
        return json.loads(done.stdout)

    def watch(self, site: str, path: Path) -> subprocess.Popen[bytes]:
        line = words(BIN / "tidemark", "status", config=self.config, site=site, json=True,
                     local=True, watch=True, interval="100ms")
        with open(path, "wb") as output:
            return subprocess.Popen(line, stdout=output)

    def exports(self, site: str, *verb: str) -> dict[str, str]:
        lines = self.order(site, *verb or ["exports"]).stdout.splitlines()
        return dict(line.split(" ", 1) for line in lines)

    def await_status(self, site: str, **expected: object) -> None:
        def matches() -> bool:
            status = self.status(site)
            del status["nodes"]
            assert expected.items() <= status.items(), status
            return True
        wait_until(matches, f"{site} to report {expected}", PATIENCE)

    def await_recovery_point(self, standby: str, patience: float = PATIENCE,
                             key: str = "lag_seconds") -> None:
        """Until the standby says that it has all that was answered before this call."""
        called = now()

        def has_passed() -> bool:
            waited = now() - called
            status = self.status(standby)
            lag = status[key]
            assert status["promotable"] and lag is not None and lag < waited, (
                lag, status["problems"])
            return True
        try:
            wait_until(has_passed, "the recovery point to move", patience)
        except AssertionError as error:
            problems = self.status(self.other(standby))["problems"]
            raise AssertionError(f"P2: {error}; the source says {problems}") from None

    def await_redundancy(self, site: str, copies: int) -> None:
        """Until the site says that it could lose any one machine."""
        def is_redundant() -> bool:
            status = self.status(site)
            shards = [shard for node in status["nodes"].values() for shard in node["shards"]]
            safe = [shard for shard in shards if shard["is_in_step"] and not shard["exposure"]
                    and shard["phase"] in ("SERVING", "RECEIVING")]
            assert not any(shard["is_absent"] for shard in shards), "a node is still taken over"
            assert len(safe) == copies * len(self.settings["shards"]), (
                status["problems"], [shard for shard in shards if shard not in safe])
            return True
        wait_until(is_redundant, f"{site} to be redundant", PATIENCE)


def read_image(exports: dict[str, str], lanes: list[Lane]) -> Image:
    return {lane: bytes(connect(exports[lane.volume], True).pread(LANE_BYTES, lane.start))
            for lane in lanes}
