"""What a new group still does after its first image, and what no test may race."""

import json
import tomllib
from pathlib import Path
from typing import Any

from .programs import run, wait_until


def wait_until_settled(program: Path, config: Path) -> None:
    """Until each site agrees on its leader, every shard serves and knows of a commit, every copy
    holds one, and every shard that is to have mirrors has them."""
    group = tomllib.loads(config.read_text())
    sites = [node["site"] for node in group["nodes"].values()]
    fewest_hosts = {"on": 2, "auto": 3}.get(group.get("replication", {}).get("mirrors", "auto"))
    has_mirrors = fewest_hosts is not None and sites.count("east") >= fewest_hosts

    def copies(site: str) -> list[dict[str, Any]]:
        said = run(program, "status", config=config, site=site, json=True, local=True, details=True)
        nodes = list(json.loads(said.stdout)["nodes"].values())
        assert len(nodes) == sites.count(site), nodes
        assert all(node["leader"] == nodes[0]["leader"] != "" and not node["is_reloading"]
                   for node in nodes), nodes
        return [copy for node in nodes for copy in node["shards"]]

    def has_settled() -> bool:
        for shard in copies("east"):
            assert shard["phase"] == "SERVING" and shard["is_connected"], shard
            assert shard["is_in_step"] and shard["is_mirrored"] == has_mirrors, shard
        for copy in copies("west"):
            assert copy["is_in_step"], copy
        return True
    wait_until(has_settled, "the group to settle")
