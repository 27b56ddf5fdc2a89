"""A promoted node loses its disk before the old source has rejoined, or while it does."""

import math
import random

from harness import Lab, wait_until

from .client import connect
from .faults import Saboteur
from .group import read_image
from .record import LANE_BYTES, now
from .stint import Stint


def lose_an_owners_disk(lab: Lab, promoted: Stint, dice: random.Random) -> None:
    """For a stint that ended in a failover. Its second copies must have what was written since, and
    the lost disk must not serve when it turns up."""
    group, site, image = promoted.group, promoted.standby, promoted.copies[-1].image
    lab.start(f"{site}-etcd")
    exports = group.exports(site)
    victim = promoted.host(exports[dice.choice(list(image)).volume])
    promoted.note(f"{victim} loses its disk")
    lanes = [lane for lane in image if promoted.host(exports[lane.volume]) == victim]
    later = {lane: dice.randbytes(LANE_BYTES) for lane in lanes}
    for lane, data in later.items():
        connect(exports[lane.volume]).pwrite(data, lane.start)
    written_at = now()
    wait_until(lambda: (group.status(site)["second_copy_lag_seconds"] or math.inf)
               < now() - written_at - 1, "the second copies to follow")
    lab.stop(victim)
    lab.snapshot(victim)
    lab.wipe(victim)
    lab.start(victim)
    promoted.note(group.order(site, "restore", yes=True).stdout.splitlines()[0])
    exports = group.exports(site)
    assert read_image(exports, list(image)) == image | later, "a restore lost an old write"

    for lane in lanes:
        connect(exports[lane.volume]).pwrite(image[lane], lane.start)
    lab.stop(victim)
    lab.roll_back(victim)
    lab.start(victim)
    wait_until(lambda: "old or empty" in str(group.status(site)["problems"]), f"{victim} to refuse")
    group.order(site, "restore", yes=True)
    assert read_image(group.exports(site), list(image)) == image, "P1: the lost disk has served"


def strike_in_a_rejoin(saboteur: Saboteur) -> None:
    """The link is down, so the rejoin cannot end. A mirrored shard must lose nothing."""
    stint, group = saboteur.stint, saboteur.group
    victim = saboteur.dice.choice(sorted(stint.volumes_of))
    saboteur.linger(0.5)
    saboteur.do("link", "down")
    if group.status(stint.standby)["promotable"]:
        return saboteur.do("link", "up")
    saboteur.linger(2)
    stint.harm([victim])
    saboteur.do("power-cut", victim)
    saboteur.do("start", victim)
    group.await_status(stint.source, serving=True)
    called = now()
    wait_until(lambda: (group.status(stint.source)["second_copy_lag_seconds"] or math.inf)
               < now() - called, "the second copies to follow")
    saboteur.do("link", "up")
