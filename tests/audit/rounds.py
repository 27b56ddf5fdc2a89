"""A round: faults, a disaster, the old source's return, more faults, and the way back."""

import random
import time
from contextlib import suppress

import nbd

from drills import next_point
from harness import Lab

from .client import connect
from .faults import Saboteur
from .group import Group
from .hardware import Wrecker
from .promotions import (fail_over, fail_over_to_the_past, fail_over_without_a_host,
                         fail_over_without_etcd)
from .record import now
from .salvage import check_salvage
from .second_copies import lose_an_owners_disk, strike_in_a_rejoin
from .stint import Stint

DISASTERS = ["at once", "rolling", "in a resync", "after a lost disk", "after an old disk",
             "with a standby node", "cut off", "false alarm"]
HISTORY = ["history.window=4min", "history.interval=500ms"]
DISKS = {"disks": "ext4", "disk_size": "2GiB"}


def bring_up(lab: Lab, *settings: str, **options: object) -> Group:
    lab.up(split=True, volume_size="16MiB", set=["replication.mirrors=on", *settings], **options)
    return Group(lab.config)


def strike_disaster(saboteur: Saboteur, kind: str, end: str = "kill") -> None:
    source, stint = saboteur.source, saboteur.stint
    stint.note(f"disaster: {kind}")
    nodes = saboteur.group.nodes(source)
    saboteur.dice.shuffle(nodes)
    if kind == "in a resync":
        saboteur.burst()
        saboteur.linger(2)
    if kind == "after a lost disk":
        stint.harm(nodes[:1])
        saboteur.do("wipe", nodes[0])
        saboteur.linger(3)
    if kind == "after an old disk":
        stint.harm(nodes[:1])
        saboteur.do("snapshot", nodes[0])
        saboteur.linger(0.5)
        saboteur.do("roll-back", nodes[0])
        saboteur.do("start", nodes[0])
        saboteur.linger(3)
    if kind == "after a detach":
        stint.detached = saboteur.detach()
        saboteur.linger(1)
    if kind in ("rolling", "cut off"):
        saboteur.do("link", "down")
        saboteur.linger(3)
    if kind == "with a standby node":
        saboteur.do("kill", saboteur.holder(saboteur.standby, "leader"))
        saboteur.linger(2)
    if kind in ("cut off", "false alarm"):
        return  # The source lives, and its clients write on through the promotion.
    stint.harm(nodes)
    for node in nodes if kind == "rolling" else []:
        saboteur.do(end, node)
        saboteur.linger(0.2)
    saboteur.do(end, source)


def fail_over_somehow(saboteur: Saboteur) -> None:
    if saboteur.dice.random() < 0.4:
        fail_over_without_etcd(saboteur)
    else:
        fail_over(saboteur.stint)


def count_stray_writes(exports: dict[str, str]) -> int:
    def takes_a_write(uri: str) -> bool:
        with suppress(nbd.Error):
            connect(uri).pwrite(b"stray" * 20_000, 100_000, nbd.CMD_FLAG_FUA)
            return True
        return False
    return sum(map(takes_a_write, exports.values()))


def await_fence(group: Group, old: str, exports: dict[str, str]) -> None:
    group.await_status(old, state="fenced")
    assert not count_stray_writes(exports), "P6: a fenced site took a write"
    assert group.order(old, "promote", yes=True, check=False).returncode != 0, (
        "P6: a fenced site was promoted")


def return_old_source(saboteur: Saboteur, old: str, exports: dict[str, str]) -> None:
    """It is written to for as long as it will let us. The new source's readers must not notice."""
    may_serve = saboteur.group.settings.get("failover", {}).get("start_unconfirmed")
    saboteur.do("link", "down")
    saboteur.do("start", "all")
    for _ in range(20):
        time.sleep(0.25)
        if taken := count_stray_writes(exports):
            break
    saboteur.stint.note(f"the old source took {taken} stray writes")
    assert may_serve or not taken, "P6: a deposed site served on its own word"
    saboteur.do("link", "up")
    await_fence(saboteur.group, old, exports)


def switch_back(stint: Stint) -> None:
    stint.note("switchover")
    stint.harm(list(stint.volumes_of), costs_the_image=True)
    stint.group.order(stint.standby, "switchover", yes=True)
    stint.keep_copy("the image after the switchover", stint.group.exports(stint.standby),
                    is_whole=True)


def play_round(lab: Lab, seed: int, episodes: int) -> None:
    dice = random.Random(seed)
    hosts = dice.choice([3, 4, 5, 5])
    extras = random.Random(f"extras {seed}")  # Apart, so that older seeds keep their faults.
    later = random.Random(f"later extras {seed}")
    hardware = random.Random(f"hardware {seed}")
    backlog = random.Random(f"backlog {seed}")
    goes_back = extras.random() < 0.25
    settings = HISTORY * goes_back + ["failover.start_unconfirmed=true"] * (seed % 2 == 0)
    group = bring_up(lab, *settings, hosts=hosts, standby_nodes=dice.randint(3, 4),
                     journal_size=dice.choice(["1MiB", "2MiB", "16MiB"]), bandwidth="10MB/s",
                     **DISKS)
    disaster = dice.choice(DISASTERS)
    last_disaster = dice.choice(DISASTERS + ["after a detach"] * 3 * (hosts > 4))
    old_exports = group.exports("east")
    has_its_disks = not disaster.endswith("disk")
    with Stint(group, "east", lab.record / "1", dice) as first:
        saboteur = Saboteur(lab, first, dice)
        saboteur.episodes(episodes)
        Wrecker(lab, first, hardware).episodes(episodes)
        if backlog.random() < 0.5:
            Wrecker(lab, first, backlog).overrun_a_copy()
        if extras.random() < 0.3:
            Saboteur(lab, first, extras).lose_etcd()
        if later.random() < 0.5:
            Saboteur(lab, first, later).reload_with_a_fault()
        past = (next_point(lab), now()) if goes_back else None
        strike_disaster(saboteur, disaster, hardware.choice(["kill", "power-cut"]))
        if past:
            fail_over_to_the_past(first, *past)
        else:
            fail_over_somehow(Saboteur(lab, first, extras))
    first.judge()
    loses_a_disk = (not (goes_back and has_its_disks) and later.random() < 0.3
                    and disaster != "with a standby node")  # That node lacks the promoted cut.
    if loses_a_disk:
        lose_an_owners_disk(lab, first, later)
    compares = goes_back or loses_a_disk or disaster == "with a standby node"
    if compares and has_its_disks:
        # This salvage compares the sites, so it is exact only while nothing is written.
        return_old_source(saboteur, "east", old_exports)
        check_salvage(first, old_exports)

    with Stint(group, "west", lab.record / "2", dice) as stint:
        saboteur = Saboteur(lab, stint, dice)
        stint.harm([]).stalls = True
        return_old_source(saboteur, "east", old_exports)
        if has_its_disks and not compares:
            check_salvage(first, old_exports)
        stint.note("rejoin")
        # Its nodes change roles one by one. From then on it has its old image, if it has its disks.
        changing_roles = stint.harm([], costs_the_image=True)
        group.order("east", "rejoin", yes=True, no_wait=True)
        if has_its_disks:
            changing_roles.end = now()
        if backlog.random() < 0.6:
            strike_in_a_rejoin(Saboteur(lab, stint, backlog))
        group.order("east", "rejoin", yes=True)
        saboteur.episodes(episodes // 2)
        Wrecker(lab, stint, hardware).episodes(episodes // 2)
        switch_back(stint)
    stint.judge()

    with Stint(group, "east", lab.record / "3", dice) as stint:
        saboteur = Saboteur(lab, stint, dice)
        stint.harm([], costs_the_image=True)
        saboteur.episodes(episodes // 4)
        images = random.Random(f"images {seed}")
        if hosts > 4 and images.random() < 0.6:
            fail_over_without_a_host(saboteur, images.choice(["whole", "newest", "newest"]))
        else:
            strike_disaster(saboteur, last_disaster, hardware.choice(["kill", "power-cut"]))
            if last_disaster != "with a standby node" and hardware.random() < 0.5:
                Saboteur(lab, stint, hardware).flip_bits("west")
            fail_over_somehow(Saboteur(lab, stint, extras))
    stint.judge()
