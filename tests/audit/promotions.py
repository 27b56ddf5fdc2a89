"""The ways to promote a standby."""

import subprocess
from contextlib import suppress
from urllib.parse import quote, urlsplit

import nbd

from harness import BIN, wait_until
from harness.programs import words

from .checker import RECOVERY_POINT_SECONDS
from .client import connect
from .faults import Saboteur
from .record import now
from .stint import Stint


def begin_failover(stint: Stint, manner: str) -> None:
    stint.note(f"promote {manner}")
    stint.harm(list(stint.volumes_of), costs_the_image=True)


def promote(stint: Stint, **options: object) -> None:
    """The command reaches every node of the old source that runs, also with the link down."""
    stint.group.order(stint.standby, "promote", check=True, yes=True, **options)
    stint.fenced_at = now()


def fail_over(stint: Stint) -> None:
    begin_failover(stint, "at the committed cut")
    promote(stint)
    stint.keep_copy("the promoted image", stint.group.exports(stint.standby))


def fail_over_without_a_host(saboteur: Saboteur, image: str) -> None:
    """A host dies with its likely neighbour, so nobody can stand in. Later its site is lost."""
    stint, group = saboteur.stint, saboteur.group
    victim = saboteur.holder(stint.source, "follower")
    nodes = sorted(group.nodes(stint.source))
    victims = [victim, nodes[(nodes.index(victim) + 1) % len(nodes)]]
    stint.harm(victims).leaves_behind = True
    saboteur.do("pause", *victims)
    saboteur.do("kill", *victims)
    wait_until(lambda: group.status(stint.standby)["left_behind"], "a host to be left behind")
    group.await_recovery_point(stint.standby, RECOVERY_POINT_SECONDS, "newest_lag_seconds")
    begin_failover(stint, f"the {image} image")
    saboteur.do("kill", stint.source)
    left_behind = set(group.status(stint.standby)["left_behind"])
    promote(stint, image=image)
    if image == "newest":
        stint.keep_newest_copy(group.exports(stint.standby), left_behind)
    else:
        stint.keep_copy("the whole image", group.exports(stint.standby))


def fail_over_to_the_past(stint: Stint, point: str, listed_at: float) -> None:
    begin_failover(stint, f"at {point}")
    promote(stint, at=point)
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
    promote(stint, without_etcd=True)
    exports = group.exports(site)
    for export in exports:
        check_who_serves(stint, site, export)
    stint.keep_copy("the promoted image", exports)


def check_who_serves(stint: Stint, site: str, export: str) -> None:
    """One node has a volume under the listed name, and none has it under its other name."""
    volume = export.removesuffix("@stale")
    listed = ["read-only" if export != volume else "writable"]
    full_name = urlsplit(stint.group.exports(site)[export]).path[1:]
    for name in (full_name, volume if export != volume else f"{volume}@stale"):
        found = {node: mode for node in stint.group.nodes(site)
                 if (mode := mode_of(stint, node, name))}
        expected = listed if name == full_name else []
        assert list(found.values()) == expected, f"P6: {export} is listed, but {name} is {found}"


def mode_of(stint: Stint, node: str, export: str) -> str | None:
    socket = stint.group.settings["nodes"][node]["nbd_socket"]
    with suppress(nbd.Error):
        is_read_only = connect(f"nbd+unix:///{export}?socket={quote(socket)}").is_read_only()
        return "read-only" if is_read_only else "writable"
    return None
