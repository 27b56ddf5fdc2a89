"""A promoted node loses its disk before the old source has rejoined."""

import random

from harness import Lab, wait_until

from .client import connect
from .group import read_image
from .promotions import check_who_serves
from .record import LANE_BYTES
from .stint import Stint


def lose_an_owners_disk(lab: Lab, promoted: Stint, dice: random.Random) -> None:
    """For a stint that ended in a failover. The second copies must show the same image, without
    what was written to the lost disk since, and that disk must not serve when it turns up."""
    group, site, image = promoted.group, promoted.standby, promoted.copies[-1].image
    lab.start(f"{site}-etcd")
    exports = group.exports(site)
    victim = promoted.host(exports[dice.choice(list(image)).volume])
    promoted.note(f"{victim} loses its disk")
    lost = {volume for volume, uri in exports.items() if promoted.host(uri) == victim}
    for lane in (lane for lane in image if lane.volume in lost):
        connect(exports[lane.volume]).pwrite(dice.randbytes(LANE_BYTES), lane.start)
    lab.stop(victim)
    lab.snapshot(victim)
    lab.wipe(victim)
    lab.start(victim)
    wait_until(lambda: "old or empty" in str(group.status(site)["problems"]), f"{victim} to refuse")
    said = group.order(site, "promote", yes=True, without_node=victim, without_standby=True)
    promoted.note(said.stdout.splitlines()[0])

    lab.roll_back(victim)
    lab.start(victim)
    kept = {volume.split(".")[0] for volume in exports.keys() - lost}
    for export in wait_until(lambda: group.exports(site), "the exports"):
        volume = export.removesuffix("@stale")
        went_back_alone = volume in lost and volume.split(".")[0] in kept
        assert export != volume or not went_back_alone, f"P1: {volume} is served without its mate"
        check_who_serves(promoted, site, export)
    group.order(site, "attach", *{volume.split(".")[0] for volume in lost}, yes=True)
    assert read_image(group.exports(site), list(image)) == image, "P1: an heir has another image"
