"""The outside check of docs/guarantees.md: one round of it, and proof that it can fail."""

import math
import random
import sys
import time
import zlib
from pathlib import Path

import pytest

from audit.checker import Copy, Harm, Verdict
from audit.faults import Saboteur
from audit.group import Group
from audit.promotions import fail_over, fail_over_without_a_host
from audit.record import Failure, History, Lane, Read, Report, Write
from audit.rounds import bring_up, strike_disaster
from audit.second_copies import lose_an_owners_disk
from audit.stint import Stint
from audit.strikes import StrikeLog, harms_of
from harness import run

AUDIT = [sys.executable, "-B", "-m", "audit"]
LOG, DATA = Lane("log", 0), Lane("data", 0)
EMPTY = bytes(4)
RECORD, PAGE = Write(0, 4, 1, sent=1, answered=2), Write(0, 4, 2, sent=3, answered=4)


def breaches(log=EMPTY, data=EMPTY, record=RECORD, reads=(), failures=(), reports=(), harms=(),
             is_whole=False, none_after=math.inf):
    """The names of the promises that an image of one log record and one page breaks."""
    histories = {LOG: History([record], list(reads), list(failures)), DATA: History([PAGE])}
    copy = Copy("image", {LOG: log, DATA: data}, math.inf, is_whole, none_after)
    verdict = Verdict({LOG: EMPTY, DATA: EMPTY}, histories, list(reports), [copy], list(harms))
    return [line.split(":")[0] for line in verdict.breaches]


def test_only_prefixes_pass():
    assert breaches() == breaches(RECORD.content()) == []
    assert breaches(RECORD.content(), PAGE.content(), is_whole=True) == []
    assert breaches(data=PAGE.content()) == ["P1"]
    assert breaches(RECORD.content()[:2] + bytes(2)) == ["P1"]
    assert breaches(RECORD.content(), is_whole=True) == ["no loss"]
    assert breaches(RECORD.content(), none_after=2.5) == []
    assert breaches(RECORD.content(), PAGE.content(), none_after=2.5) == ["P1"]


def test_an_unanswered_write_is_owed_once_a_read_has_seen_it():
    unanswered = Write(0, 4, 1, sent=1)
    seen = Read(0, 4, zlib.crc32(RECORD.content()), sent=1.5, answered=2)
    assert breaches(data=PAGE.content(), record=unanswered) == []
    assert breaches(data=PAGE.content(), record=unanswered, reads=[seen]) == ["P1"]


def test_reads_from_the_past_or_the_future_are_caught():
    old, new = zlib.crc32(EMPTY), zlib.crc32(RECORD.content())
    assert breaches(reads=[Read(0, 4, old, 1.5, 2.5), Read(0, 4, new, 0.5, 1.5)]) == []
    assert breaches(reads=[Read(0, 4, old, 2.5, 2.6)]) == ["reads"]
    assert breaches(reads=[Read(0, 4, new, 0.5, 0.6)]) == ["reads"]


def test_false_reports_and_failed_requests_are_caught():
    assert breaches(reports=[Report(5, "target", 3.1, True, [])]) == []
    assert breaches(reports=[Report(5, "target", 2.9, True, [])]) == ["P3"]
    assert breaches(reports=[Report(5, "target", None, False, [])]) == ["P5"]
    assert breaches(reports=[Report(5, "target", None, False, [], "whole")]) == ["P5"]
    assert breaches(reports=[Report(5, "target", None, False, [], "before-rejoin")]) == []
    silence = [Report(5, "target", None, False, ["west-0: no answer in time"])]
    assert breaches(reports=silence, harms=[Harm(4, nodes={"west-1"})]) == []
    assert breaches(reports=silence, harms=[Harm(4, nodes={"west-0"})]) == ["P5"]
    failures = [Failure(connected=0, at=1.5, error="EIO")]
    assert breaches(failures=failures, harms=[Harm(1, 2, {"log"})]) == []
    assert breaches(failures=failures, harms=[Harm(1, 2, {"data"}), Harm(2, 3, {"log"})]) == ["P4"]


def test_an_answer_after_the_fence_is_caught():
    verdict = Verdict({DATA: EMPTY}, {DATA: History([PAGE])}, [], [], [])
    verdict.check_fence(3.5)
    assert verdict.breaches == []
    verdict.check_fence(2.5)
    assert [line.split(":")[0] for line in verdict.breaches] == ["P6"]


def test_a_long_lag_needs_a_reason():
    late = [Report(40, "target", 38.5, True, [])]
    assert breaches(reports=late) == breaches(reports=late, harms=[Harm(1)]) == ["P2"]
    assert breaches(reports=late, harms=[Harm(1, 35, stalls=True)]) == []
    unknown = [Report(2, "source", 0.5, False, []), Report(40, "source", None, False, [])]
    assert breaches(reports=unknown) == ["P2"]


def test_only_a_fault_of_the_standby_lets_promotable_be_unknown():
    unknown = [Report(2, "target", 0.5, None, [])]
    assert breaches(reports=unknown) == breaches(reports=unknown, harms=[Harm(1)]) == ["P5"]
    assert breaches(reports=unknown, harms=[Harm(1, upsets_the_standby=True)]) == []


def test_a_newest_image_is_judged_by_its_own_lag():
    def judge(newest_lag, harm):
        reports = [Report(40, "target", 39, True, [], newest_lag=newest_lag)]
        copy = Copy("newest", {LOG: EMPTY}, math.inf, is_newest=True)
        record = Write(0, 4, 1, sent=34, answered=35)
        verdict = Verdict({LOG: EMPTY}, {LOG: History([record])}, reports, [copy], [harm])
        return [line.split(":")[0] for line in verdict.breaches]
    assert judge(5.1, Harm(1, leaves_behind=True)) == []
    assert judge(4.9, Harm(1, leaves_behind=True)) == ["P3"]
    assert judge(35, Harm(1, leaves_behind=True)) == judge(5.1, Harm(1)) == ["P2"]


def test_no_fault_may_lose_an_answered_write():
    history = History([RECORD], returns=[Read(0, 4, zlib.crc32(EMPTY), 7, 8)])
    copy = Copy("image", {LOG: EMPTY}, math.inf, is_whole=True)
    verdict = Verdict({LOG: EMPTY}, {LOG: history}, [], [copy], [Harm(5, 6, {"log"}, stalls=True)])
    assert [line.split(":")[0] for line in verdict.breaches] == ["reads", "no loss"]


@pytest.mark.parametrize("mirrors, lines, excused", [
    ("on", ["power-cut east-0"], set()),
    ("on", ["down west-0"], {"upsets_the_standby"}),
    ("auto", ["slow east-0"], set()),
    ("auto", ["down east-0"], {"leaves_behind"}),
    ("auto", ["power-cut east-0"], {"leaves_behind"}),
    ("on", ["down link"], {"stalls"}),
    ("on", ["down west"], {"stalls", "costs_the_image", "upsets_the_standby"}),
    ("on", ["down west-0", "down west-1"], {"stalls", "costs_the_image", "upsets_the_standby"}),
    ("on", ["down west-0", "up west-0", "down west-1"], {"upsets_the_standby"})])
def test_what_a_strike_excuses(tmp_path, mirrors, lines, excused):
    config, log = tmp_path / "cluster.toml", tmp_path / "strikes"
    config.write_text(f'replication.mirrors = "{mirrors}"\nsites.east = {{}}\nsites.west = {{}}\n'
                      + "".join(f'nodes.{node}.site = "{node[:4]}"\n'
                                for node in ("east-0", "west-0", "west-1")))
    log.write_text("".join(f"{10 * number} {line}\n" for number, line in enumerate(lines)))
    harms = harms_of(StrikeLog(log).read(), Group(config), "west", {"east-0": {"log"}})
    assert {name for harm in harms for name, value in vars(harm).items()
            if value is True} == excused


def test_a_real_image_with_one_stale_volume_is_caught(lab):
    group = bring_up(lab)
    with Stint(group, "east", lab.record, random.Random(1)) as stint:
        stint.keep_copy("before", group.exports("west", "drill", "start"), chosen_at=0)
        for _ in range(2):
            time.sleep(1)
            group.await_recovery_point("west")
        fail_over(stint)
    stint.judge()
    early, promoted = stint.copies
    promoted.image |= {lane: old for lane, old in early.image.items()
                       if lane.volume == "db000.log"}
    with pytest.raises(AssertionError, match="P1: the promoted image is out of order"):
        stint.judge()


def test_a_running_group_is_audited_over_tcp(lab, monkeypatch):
    nodes = ["east-0", "east-1", "west-0", "west-1"]
    lab.up(split=True, set=[f"nodes.{node}.nbd_address=0.0.0.0:{10809 + number}"
                            for number, node in enumerate(nodes)])
    monkeypatch.chdir(Path(__file__).parents[1])
    monkeypatch.setenv("TMPDIR", str(lab.scratch))
    assert run(*AUDIT, config=lab.config, seconds=3, check=False).returncode != 0
    done = run(*AUDIT, config=lab.config, seconds=3, overwrite_volumes=True)
    assert "images are right" in done.stdout


def test_a_reload_with_faults_and_a_promoted_node_that_loses_its_disk(lab):
    group, dice = bring_up(lab, hosts=3, standby_nodes=3), random.Random(1)
    with Stint(group, "east", lab.record, dice) as stint:
        saboteur = Saboteur(lab, stint, dice)
        saboteur.settle()
        saboteur.reload_with_a_fault()
        strike_disaster(saboteur, "at once")
        fail_over(stint)
    stint.judge()
    lose_an_owners_disk(lab, stint, dice)


def test_a_newest_image_keeps_every_promise(lab):
    lab.up(split=True, hosts=5, volume_size="16MiB", set="replication.mirrors=off")
    dice = random.Random(1)
    with Stint(Group(lab.config), "east", lab.record, dice) as stint:
        stint.group.await_recovery_point("west")
        fail_over_without_a_host(Saboteur(lab, stint, dice), "newest")
    stint.judge()


def test_a_round_keeps_every_promise(monkeypatch):
    monkeypatch.chdir(Path(__file__).parents[1])
    assert "1 of 1 passed" in run(*AUDIT, seed=2, episodes=3).stdout
