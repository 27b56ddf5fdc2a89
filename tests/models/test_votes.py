"""Searches votes.pml with spin, at a bound that takes seconds.

For a larger one, add flags: `MODEL_FLAGS="BALLOTS=3" pytest tests/models --timeout 0`.
"""

import os
import re
import subprocess
from pathlib import Path

import pytest

MODEL = Path(__file__).with_name("votes.pml")


def finds_an_error(flags: str, folder: Path) -> bool:
    def run(*command: str | Path) -> str:
        return subprocess.run(command, cwd=folder, check=True, capture_output=True,
                              text=True).stdout

    defines = [f"-D{flag}" for flag in f"{flags} {os.environ.get('MODEL_FLAGS', '')}".split()]
    run("spin", *defines, "-a", MODEL)
    run("gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DHC4", "-DMEMLIM=8000", "-o", "pan",
        "pan.c")
    report = run("./pan", "-m20000", "-w22")
    if "assertion violated" in report:
        return True
    assert re.search(r"errors: 0\b", report) and "not completed" not in report, report
    assert "too small" not in report, report
    return False


@pytest.mark.parametrize("faults", [
    "RESTORES WIPES", "RESTORES NEW_THIRD", "RESTORES NEW_PARTNER", "RESTORES LIES",
    "OLD_DISKS SWAPS=2 HANDOVERS=2"])
def test_whoever_answers_has_every_answered_write(faults: str, tmp_path: Path) -> None:
    assert not finds_an_error(faults, tmp_path)


@pytest.mark.parametrize("flags", [
    "NO_VOTE", "READ_ONLY", "UNGUARDED", "SPREAD_UNDECIDED", "TITLE_OUTLASTS_LEASE",
    "ANY_FRESH_KEY", "LIES CLAIMS_UNCOUNTED", "WIPES BLANK_VOTES", "WIPES ENROL_UNASKED",
    "WIPES ANY_CHANNEL", "NEW_THIRD VOTERS_BY_CONFIG", "NEW_PARTNER NEW_HEIR_AT_ONCE"])
def test_each_rule_is_needed(flags: str, tmp_path: Path) -> None:
    assert finds_an_error(f"RESTORES {flags}", tmp_path)


@pytest.mark.parametrize("faults", ["RESTORES OLD_DISKS", "RESTORES LIES GOES_ALONE"])
def test_what_the_manual_assumes_away_needs_more_than_the_vote(faults: str, tmp_path: Path) -> None:
    assert finds_an_error(faults, tmp_path)


def test_the_shard_can_go_there_and_back(tmp_path: Path) -> None:
    assert finds_an_error("REACH HANDOVERS=2", tmp_path)
