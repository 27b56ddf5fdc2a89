"""Audits a group that is already running, while somebody else does the faults."""

import random
import time
from pathlib import Path

import nbd

from harness import wait_until

from .group import Group
from .promotions import fail_over
from .record import load_reports, now
from .rounds import await_fence, count_stray_writes, switch_back
from .stint import Stint
from .strikes import StrikeLog, harms_of

DRILL_EVERY_SECONDS = 4
RETURN_SECONDS = 300  # For the old source.


def try_a_drill(stint: Stint) -> None:
    """A fault may spoil a drill, but whatever one shows must be right."""
    asked = now()
    try:
        exports = stint.group.exports(stint.standby, "drill", "start")
        stint.keep_copy(f"the drill of {asked:.3f}", exports, chosen_at=asked)
    except (AssertionError, nbd.Error) as error:
        stint.note(f"no drill: {str(error).splitlines()[-1]}")
    stint.group.order(stint.standby, "drill", "stop", yes=True, check=False)


def judge(stint: Stint, log: StrikeLog, since: float) -> None:
    strikes = [strike for strike in log.read() if strike.end > since]
    stint.harms += harms_of(strikes, stint.group, stint.standby, stint.volumes_of)
    reports = load_reports(stint.folder, stint.epoch)
    for strike in strikes:
        lags = [report.lag for report in reports if report.role == "target"
                and report.lag is not None and strike.begin <= report.at <= strike.end + 2]
        peak = f"{max(lags):.2f} s" if lags else "unknown"
        stint.note(f"{strike.verb} {strike.name} from {strike.begin:.3f} for "
                   f"{strike.end - strike.begin:.1f} s: peak lag {peak}")
    verdict = stint.judge()
    stint.note(f"the last image lacks {verdict.lost_seconds[stint.copies[-1].name]:.3f} s")


def play_elsewhere(group: Group, source: str, folder: Path, log: StrikeLog, seed: int,
                   seconds: float) -> None:
    dice, began = random.Random(seed), now()
    old_exports = group.exports(source)
    group.await_recovery_point(group.other(source))
    with Stint(group, source, folder / "1", dice) as stint:
        print(f"The load runs. {stint.standby} is promoted within {seconds} s.", flush=True)
        while now() < began + seconds and not log.has_disaster():
            try_a_drill(stint)
            rest = min(now() + DRILL_EVERY_SECONDS, began + seconds)
            while now() < rest and not log.has_disaster():
                time.sleep(0.1)
        fail_over(stint)

    began = now()
    try:
        with Stint(group, stint.standby, folder / "2", dice) as way_back:
            print(f"Bring {source} back.", flush=True)
            without_standby = way_back.harm([], costs_the_image=True)
            taken = 0

            def is_fenced() -> bool:
                nonlocal taken
                taken += count_stray_writes(old_exports)
                return group.status(source)["state"] == "fenced"
            wait_until(is_fenced, f"{source} to return and be fenced", RETURN_SECONDS)
            way_back.note(f"the old source took {taken} stray writes")
            await_fence(group, source, old_exports)
            way_back.note("rejoin")
            group.order(source, "rejoin", yes=True)
            group.await_recovery_point(source)
            without_standby.end = now()
            try_a_drill(way_back)
            switch_back(way_back)
    finally:
        judge(stint, log, since=0)
    judge(way_back, log, since=began)
