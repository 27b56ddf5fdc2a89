"""Records clients while machines fail, and holds the record against the promises."""

import argparse
import random
import shutil
import sys
import tempfile
import traceback
from functools import partial
from pathlib import Path
from typing import Callable

from harness import Lab

from . import single
from .elsewhere import play_elsewhere
from .group import Group
from .rounds import play_round
from .strikes import StrikeLog
from .two_images import play_two_images


def print_events(record: Path) -> None:
    for events in sorted(record.glob("*/events")):
        print(events.read_text(), end="", flush=True)


def passes_in_a_lab(name: str, play: Callable[[Lab], None], is_verbose: bool) -> bool:
    """A failure leaves the lab's files and the record behind."""
    lab = Lab()
    try:
        play(lab)
        is_right = True
    except Exception:
        is_right = False
        print(f"{name} FAILED; see {lab.scratch}\n{traceback.format_exc()}")
    finally:
        lab.command("down")
    if is_verbose or not is_right:
        print_events(lab.record)
    if is_right:
        shutil.rmtree(lab.scratch)
    return is_right


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--rounds", type=int, default=1, help="each takes the next seed")
    parser.add_argument("--episodes", type=int, default=4, help="faults before the disaster")
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--single", nargs="?", const="", metavar="WORDS",
                      help="measure each single failure, or those named like 'kill east leader'")
    mode.add_argument("--two-images", action="store_true", help="rounds that leave hosts behind")
    mode.add_argument("--config", type=Path, help="load a running group, fail over and back")
    parser.add_argument("--overwrite-volumes", action="store_true", help="needed with --config")
    parser.add_argument("--strikes", type=Path, metavar="FILE",
                        help="with --config: where you note each fault, as in audit/strikes.py")
    parser.add_argument("--seconds", type=float, default=60,
                        help="with --single or --config: the time until the failover")
    options = parser.parse_args()

    if options.config:
        if not options.overwrite_volumes:
            parser.error("--config destroys the group's data: add --overwrite-volumes")
        group = Group(options.config)
        (source,) = (site for site in group.settings["sites"]
                     if group.status(site)["role"] == "source")
        folder = Path(tempfile.mkdtemp(prefix="tidemark-audit-"))
        print(f"Seed {options.seed}. The record is in {folder}")
        try:
            play_elsewhere(group, source, folder, StrikeLog(options.strikes), options.seed,
                           options.seconds)
        finally:
            print_events(folder)
        return 0

    plays: dict[str, Callable[[Lab], None]]
    if options.single is not None:
        print(single.HEADING)
        plays = {" ".join(case): partial(single.measure, case=case, seed=options.seed,
                                         seconds=options.seconds)
                 for case in single.CASES if options.single in " ".join(case)}
    else:
        play = play_two_images if options.two_images else play_round
        plays = {f"seed {seed}": partial(play, seed=seed, episodes=options.episodes)
                 for seed in range(options.seed, options.seed + options.rounds)}
    if not plays:
        parser.error("that leaves nothing to run")
    failed = [name for name, play in plays.items()
              if not passes_in_a_lab(name, play, is_verbose=options.single is None)]
    print(f"{len(plays) - len(failed)} of {len(plays)} passed, from seed {options.seed}. "
          f"Failed: {failed}")
    return 1 if failed else 0


sys.exit(main())
