"""The ways to promote a standby."""

import subprocess
from contextlib import suppress
from urllib.parse import quote

import nbd

from harness import BIN
from harness.programs import words

from .client import connect
from .faults import Saboteur
from .stint import Stint


def begin_failover(stint: Stint, manner: str) -> None:
    stint.note(f"promote {manner}")
    stint.harm(list(stint.volumes_of), costs_the_image=True)


def fail_over(stint: Stint) -> None:
    begin_failover(stint, "at the committed cut")
    stint.group.order(stint.standby, "promote", yes=True)
    stint.keep_copy("the promoted image", stint.group.exports(stint.standby))


def fail_over_to_the_past(stint: Stint, point: str, listed_at: float) -> None:
    begin_failover(stint, f"at {point}")
    stint.group.order(stint.standby, "promote", yes=True, at=point)
    stint.keep_copy("the image of the past", stint.group.exports(stint.standby), chosen_at=0)
    stint.copies[-1].none_after = listed_at


def fail_over_without_etcd(saboteur: Saboteur) -> None:
    """Two runs are interrupted, each while another node may be away, and a third ends the job."""
    stint, group, site = saboteur.stint, saboteur.group, saboteur.standby
    begin_failover(stint, "without etcd")
    saboteur.do("wipe", f"{site}-etcd")
    line = words(BIN / "tidemark", "promote", config=group.config, site=site, yes=True,
                 without_etcd=True)
    answering = sorted(group.status(site)["nodes"])
    for victim in saboteur.dice.sample(answering, 2):
        is_struck = len(answering) == len(group.nodes(site)) and saboteur.dice.random() < 0.7
        if is_struck:
            saboteur.do("kill", victim)
        with suppress(subprocess.TimeoutExpired):
            subprocess.run(line, capture_output=True, timeout=10 ** saboteur.dice.uniform(-2, 0))
        if is_struck:
            saboteur.do("start", victim)
    saboteur.do("start", site)
    group.order(site, "promote", yes=True, without_etcd=True)
    exports = group.exports(site)
    for volume in exports:
        servers = [node for node in group.nodes(site) if serves(stint, node, volume)]
        is_withheld = volume.endswith("@stale")
        assert len(servers) == (0 if is_withheld else 1), f"P6: {servers} take writes to {volume}"
    stint.keep_copy("the promoted image", exports)


def serves(stint: Stint, node: str, volume: str) -> bool:
    socket = stint.group.settings["nodes"][node]["nbd_socket"]
    with suppress(nbd.Error):
        return not connect(f"nbd+unix:///{volume}?socket={quote(socket)}").is_read_only()
    return False
