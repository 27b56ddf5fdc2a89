"""A round in which hosts are left behind, more faults follow, and either image is promoted."""

import math
import random
import subprocess
from contextlib import suppress
from typing import Callable

from harness import BIN, Lab, wait_until
from harness.programs import words

from .checker import RECOVERY_POINT_SECONDS, Copy
from .faults import POSTS
from .group import Group, read_image
from .hardware import Wrecker
from .promotions import begin_failover, promote
from .record import Image, now
from .rounds import DISKS, return_old_source, switch_back
from .salvage import check_salvage, last_image, lay_over
from .stint import Stint


class Divider(Wrecker):
    """For a group with no mirrors, where nobody can stand in for a host."""

    def __init__(self, lab: Lab, stint: Stint, dice: random.Random) -> None:
        super().__init__(lab, stint, dice)
        self.away: dict[str, str] = {}  # The verb that brings each host back.

    def settle(self) -> None:
        """The newest image must move, and the whole one too if no host is away."""
        key = "newest_lag_seconds" if self.away else "lag_seconds"
        self.group.await_recovery_point(self.standby, RECOVERY_POINT_SECONDS, key)
        self.group.await_redundancy(self.standby, copies=2)
        gone = {volume for host in self.away for volume in self.stint.volumes_of[host]}
        for harm in self.stint.harms:
            if not (harm.leaves_behind and harm.volumes & gone):
                harm.end = min(harm.end, now())

    def any_node(self) -> str:
        hosts = [host for host in self.group.nodes(self.source) if host not in self.away]
        return self.dice.choice(self.dice.choice([hosts, self.group.nodes(self.standby)]))

    def leave_behind(self) -> None:
        if len(self.away) == 2:
            return
        host = self.dice.choice([name for name in self.stint.volumes_of if name not in self.away])
        if self.dice.random() < 0.3:
            self.burst()
        verb, self.away[host] = self.dice.choice([
            ("power-cut", "start"), ("kill", "start"), ("isolate", "reconnect")])
        self.stint.harm([host]).leaves_behind = True
        self.do(verb, host)
        databases = {volume.split(".")[0] for volume in self.stint.volumes_of[host]}
        wait_until(lambda: databases <= self.left_behind(), f"P2: {host} to be left behind",
                   RECOVERY_POINT_SECONDS)

    def bring_back(self) -> None:
        host = self.dice.choice(list(self.away))
        self.do(self.away.pop(host), host)
        if self.away:
            self.linger(3)
        else:
            self.settle()
            self.leave_behind()

    def left_behind(self) -> set[str]:
        return set(self.group.status(self.standby)["left_behind"])

    def cut_one(self) -> None:
        victim = self.any_node()
        self.stint.harm([victim])
        self.do("power-cut", victim)
        self.linger(3)
        self.do("start", victim)

    def cut_the_standby(self) -> None:
        self.stint.harm([], costs_the_image=True)
        self.do("power-cut", self.standby)
        self.do("start", self.standby)

    def sicken_the_standby(self) -> None:
        victim = self.holder(self.standby, self.dice.choice(POSTS[:2]))
        self.make_sick(victim, self.dice.choice(["hung", "slow"]))
        self.group.await_recovery_point(self.standby, RECOVERY_POINT_SECONDS, "newest_lag_seconds")
        self.linger(3)
        self.do("slow", victim)

    def damage_a_copy(self) -> None:
        """Only one, since the other must have the blocks. Nothing can be verified meanwhile."""
        damage = self.flip_bits if self.dice.random() < 0.6 else self.swap_in
        damage(self.standby)

    def episodes(self, count: int) -> None:
        kinds: list[Callable[[], None]] = [
            self.leave_behind, self.bring_back, self.cut_one, self.cut_one, self.cut_the_standby,
            self.sicken_the_standby, self.burst, self.lose_link, self.drill]
        drawn = self.dice.choices(kinds, k=count)
        if self.dice.random() < 0.6:
            drawn.insert(self.dice.randint(0, count), self.damage_a_copy)
        self.settle()
        for episode in [self.leave_behind, *drawn]:
            episode()
            self.settle()

    def interrupt(self, site: str, verb: str, **options: object) -> None:
        line = words(BIN / "tidemark", verb, config=self.group.config, site=site, yes=True,
                     **options)
        with suppress(subprocess.TimeoutExpired):
            subprocess.run(line, capture_output=True, timeout=10 ** self.dice.uniform(-1.3, 0.2))
        self.stint.note(f"a run of {verb} ends")
        victim = self.dice.choice([site, self.dice.choice(self.group.nodes(site))])
        self.do("power-cut", victim)
        self.do("start", victim)


def set_aside_newest(lab: Lab, whole: Image, left_behind: set[str]) -> Copy:
    """The whole image, with what its promotion set aside laid over it, must be the newest."""
    image = {}
    for lane in (lane for lane in whole if lane.volume.split(".")[0] not in left_behind):
        listings = lab.dir.glob(f"data/west-*/shards/*/salvage/*-newest/{lane.volume}.extents")
        listing = min(listings, default=None)  # A volume that had not changed has none.
        image[lane] = lay_over(whole[lane], lane, listing) if listing else whole[lane]
    return Copy("what was set aside", image, math.inf, is_newest=True)


def restore_the_hosts(divider: Divider) -> None:
    """Their disks are lost. Each of their databases goes back by itself, and no other loses."""
    stint, group = divider.stint, divider.group
    left_behind = divider.left_behind()
    stint.close()
    for verb in ("wipe", "reconnect", "start"):
        divider.do(verb, *divider.away)
    for host in divider.away:
        wait_until(lambda: "old or empty" in str(group.status(stint.source)["nodes"].get(host)),
                   f"{host} to refuse")
    asked = now()
    if divider.dice.random() < 0.6:
        divider.interrupt(stint.source, "restore")
    wait_until(lambda: group.status(stint.source)["serving"]
               or group.order(stint.source, "restore", yes=True), "the restore")
    image = read_image(group.exports(stint.source), stint.lanes)
    for database in {lane.volume.split(".")[0] for lane in image}:
        own = {lane: data for lane, data in image.items() if lane.volume.startswith(database)}
        stint.copies.append(Copy(f"restored {database}", own, asked, database not in left_behind))
    stint.judge()
    group.await_recovery_point(stint.standby)
    group.order(stint.standby, "promote", yes=True)
    assert read_image(group.exports(stint.standby), stint.lanes) == image, "P1: after the restore"


def play_two_images(lab: Lab, seed: int, episodes: int) -> None:
    dice = random.Random(seed)
    lab.up(split=True, volume_size="16MiB", set="replication.mirrors=off", hosts=6, databases=6,
           standby_nodes=3, journal_size=dice.choice(["1MiB", "2MiB", "16MiB"]),
           bandwidth="10MB/s", **DISKS)
    group, image = Group(lab.config), dice.choice(["whole", "newest", None])
    old_exports = group.exports("east")
    with Stint(group, "east", lab.record / "1", dice) as first:
        divider = Divider(lab, first, dice)
        divider.episodes(episodes)
        if image is None:
            return restore_the_hosts(divider)
        if dice.random() < 0.3:
            divider.burst()
        begin_failover(first, f"the {image} image")
        divider.do("power-cut", "east")
        left_behind = divider.left_behind()
        if dice.random() < 0.4:
            divider.interrupt("west", "promote", image=image)
        promote(first, image=image)
        if image == "newest":
            first.keep_newest_copy(group.exports("west"), left_behind)
        else:
            first.keep_copy("the whole image", group.exports("west"))
    promoted = {lane: data for copy in first.copies if "drill" not in copy.name
                for lane, data in copy.image.items()}
    if image == "whole":
        first.copies.append(set_aside_newest(lab, promoted, left_behind))
    first.judge()

    # This salvage compares the sites, so it is exact only while nothing is written.
    divider.do("reconnect", *group.nodes("east"))
    return_old_source(divider, "east", old_exports)
    check_salvage(first, old_exports, promoted)
    if image == "newest":
        if dice.random() < 0.6:
            first.note("a rejoin carries back what is withheld")
            promoted |= last_image(old_exports, [lane for lane in promoted
                                                 if lane.volume.split(".")[0] in left_behind])
            group.order("east", "rejoin", yes=True)
        group.order("west", "attach", yes=True)
    assert read_image(group.exports("west"), list(promoted)) == promoted, "P6: the image changed"

    with Stint(group, "west", lab.record / "2", dice) as stint:
        stint.harm([], costs_the_image=True)
        group.order("east", "rejoin", yes=True)
        group.await_status("east", unprotected_volumes=[])
        Divider(lab, stint, dice).settle()
        switch_back(stint)
    stint.judge()
    wait_until(lambda: group.order("east", "verify"), "equal sites")
