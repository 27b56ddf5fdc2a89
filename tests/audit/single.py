"""Measures what the loss of one machine costs, when it stays away until a failover."""

import random
import time

from harness import Lab

from .checker import RECOVERY_POINT_SECONDS
from .faults import POSTS
from .hardware import SICKNESSES, Wrecker
from .promotions import fail_over
from .record import now
from .rounds import DISKS, bring_up, strike_disaster
from .stint import Stint

CASES = [("none", "east", "follower")] + [
    (verb, site, post) for site in ("east", "west") for post in POSTS[:3]
    for verb in ("kill", "pause", "wipe")] + [
    (verb, site, post) for site in ("east", "west") for post in POSTS[:2]
    for verb in ("power-cut", "hung", "starved")]
HEADING = ("| Fault | Machine | Peak lag, s | Lag at the end, s | Longest write elsewhere, ms "
           "| The same before, ms | Lost at failover, s |\n" + "|---" * 7 + "|")
CALM_SECONDS = 2
PEAK_LAG_SECONDS = 5


def measure(lab: Lab, case: tuple[str, str, str], seed: int, seconds: float) -> None:
    verb, site, post = case
    dice = random.Random(seed)
    group = bring_up(lab, hosts=5, standby_nodes=3,
                     **DISKS if verb in ("power-cut", "hung") else {})
    with Stint(group, "east", lab.record / "1", dice) as stint:
        saboteur = Wrecker(lab, stint, dice)
        saboteur.settle()
        victim = saboteur.holder(site, post)
        time.sleep(CALM_SECONDS)
        harm = stint.harm([victim])
        if verb in SICKNESSES:
            saboteur.make_sick(victim, verb)
        elif verb != "none":
            saboteur.do(verb, victim)
        stint.group.await_recovery_point("west", RECOVERY_POINT_SECONDS)
        time.sleep(max(0, harm.begin + seconds - now()))
        end = now()
        if verb == "hung":
            saboteur.do("power-cut", victim)  # A kill would wait for the disk.
        strike_disaster(saboteur, "at once")
        fail_over(stint)
    (lost,) = stint.judge().lost_seconds.values()

    def longest_write(since: float, until: float) -> float:
        return 1000 * max(min(write.answered, until) - write.sent
                          for lane, history in stint.histories.items()
                          if lane.volume not in harm.volumes
                          for write in history.writes if since <= write.sent < until)
    lags = [(report.at, report.lag) for report in stint.reports
            if harm.begin <= report.at <= end and report.lag is not None]
    print(f"| {verb} | {site} {post} | {max(lag for _, lag in lags):.2f} | {max(lags)[1]:.2f} "
          f"| {longest_write(harm.begin - 0.1, end):.0f} "
          f"| {longest_write(harm.begin - CALM_SECONDS, harm.begin):.0f} | {lost:.2f} |",
          flush=True)
    assert max(lag for _, lag in lags) < PEAK_LAG_SECONDS, "the lag peaked too high"
