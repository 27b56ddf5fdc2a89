"""Going back in time, to before a mistake that was faithfully replicated."""

import json

from drills import check_drill, connect, next_point, points, start_drill, write_and_replicate
from harness import Lab, wait_until

GOOD, BAD = b"g" * 300_000, b"b" * 4096
HISTORY = ["history.window=4min", "history.interval=500ms"]


def ruin(lab):
    lab.connect("east", "db000.data").trim(128 << 20, 0)
    write_and_replicate(lab, BAD, 200 << 20)


def test_a_refused_promotion_leaves_the_history_going(lab):
    lab.up(set=HISTORY)
    before = next_point(lab)
    lab.stop("west-etcd")
    assert "etcd" in lab.promote(at=before, check=False).stderr
    lab.start("west-etcd")
    write_and_replicate(lab, GOOD)
    lab.promote(at=next_point(lab))
    assert lab.connect("west", "db000.data").pread(len(GOOD), 0) == GOOD


def test_a_promotion_that_fails_before_its_vote_leaves_the_history_going(lab: Lab) -> None:
    lab.up(set=HISTORY)
    before = next_point(lab)
    lab.kill("west-1")
    assert "--without-node" in lab.promote(at=before, without_etcd=True, check=False).stderr
    assert "adds no points" not in str(lab.status("west")["problems"])


def test_a_drill_goes_back_to_before_a_deletion_after_a_restart(lab):
    lab.up(set=HISTORY)
    write_and_replicate(lab, GOOD)
    before = next_point(lab)
    ruin(lab)
    next_point(lab)
    lab.kill("west")
    lab.start("west")
    lab.wait()
    write_and_replicate(lab, BAD)
    drill = connect(start_drill(lab, at=before)["db000.data"])
    write_and_replicate(lab, BAD, 8192)
    assert drill.pread(len(GOOD), 0) == GOOD
    assert drill.pread(4096, 200 << 20) == bytes(4096)


def test_a_promotion_goes_back_only_with_yes_and_stays_there(lab):
    lab.up(set=HISTORY)
    write_and_replicate(lab, GOOD)
    before = next_point(lab)
    ruin(lab)
    refused = lab.tidemark("promote", site="west", at=before, check=False)
    assert refused.returncode == 1 and "discards" in refused.stdout
    assert lab.status("west")["role"] == "target"
    lab.promote(at=before)
    lab.promote(at=before)
    lab.kill("west")
    lab.start("west")
    wait_until(lambda: lab.promote(check=False).returncode == 0, "the exports", 60)
    volume = lab.connect("west", "db000.data")
    assert volume.pread(len(GOOD), 0) == GOOD
    assert volume.pread(4096, 200 << 20) == bytes(4096)


def test_a_second_promotion_fails_unless_it_asks_for_the_same(lab):
    lab.up(set=HISTORY)
    write_and_replicate(lab, GOOD)
    earlier = next_point(lab)
    write_and_replicate(lab, BAD)
    taken = next_point(lab)
    write_and_replicate(lab, GOOD)
    later = next_point(lab)
    for site in "east", "west":
        status = json.loads(lab.tidemark("status", site=site, json=True).stdout)
        assert status["history_seconds"] > 1
    listed = lab.tidemark("drill", "status", site="west").stdout
    cut = int(listed.split(f"{taken} cut ")[1].split()[0])
    assert "has no point at cut" in lab.promote(at=10**9, check=False).stderr
    lab.promote(at=cut)
    assert lab.connect("west", "db000.data").pread(len(BAD), 0) == BAD
    for other in {"at": earlier}, {"at": later}, {"at": cut + 1}, {"image": "newest"}, \
            {"image": "whole"}, {"image": "before-rejoin"}:
        refused = lab.promote(**other, check=False)
        assert refused.returncode == 1 and f"cut {cut}" in refused.stderr, other
    lab.promote(at=taken)
    lab.promote(at=cut)


def test_a_point_that_one_copy_was_away_for_is_promoted_from_the_other(lab):
    lab.up(set=HISTORY)
    lab.kill("west-0")
    write_and_replicate(lab, GOOD)
    before = next_point(lab)
    ruin(lab)
    lab.start("west-0")
    wait_until(lambda: "only good copy" not in str(lab.status("west")["exposures"]),
               "west-0 to catch up")
    lab.promote(at=before)
    assert lab.connect("west", "db000.data").pread(len(GOOD), 0) == GOOD


def test_salvage_exports_the_committed_writes_that_a_promotion_went_back_over(lab):
    lab.up(set=HISTORY)
    write_and_replicate(lab, GOOD)
    before = next_point(lab)
    east = lab.connect("east", "db000.data")
    late = b"late" * (3 << 19)  # More than one request may read.
    east.pwrite(late, 100 << 20)
    east.zero(512, 0)
    lab.wait_until_replicated()
    lab.promote(at=before)
    lab.wait_for_status("east", state="fenced", problems=[])

    lab.kill("west-0")
    assert lab.tidemark("salvage", site="east", out=lab.scratch, check=False).returncode == 1
    lab.start("west-0")
    lab.wait_for_status("west", serving=True)
    lab.tidemark("salvage", site="east", out=lab.scratch)
    folder = lab.scratch / "east-epoch-1" / "mbx000"
    extents = [line.split() for line in (folder / "db000.data.extents").read_text().splitlines()]
    assert extents[0] == ["0", "512", "zero"]
    assert sum(int(length) for _, length, _ in extents[1:]) == len(late)
    with open(folder / "db000.data.changes", "rb") as changes:
        changes.seek(100 << 20)
        assert changes.read(len(late)) == late
    assert (folder / "db000.log.extents").read_text() == ""


def test_points_taken_under_load_are_consistent(lab):
    lab.up(hosts=4, split=True, set=HISTORY)
    load = lab.start_load(rate=2000, duration="8s", zeroing=0.05)
    during = [next_point(lab), next_point(lab)]
    assert load.wait() == 0
    for point in during:
        start_drill(lab, at=point)
        check_drill(lab)
    lab.promote(at=during[0])
    lab.check()


def test_old_points_expire_and_cannot_be_named(lab):
    lab.up(set=["history.window=3s", "history.interval=500ms"])
    first = next_point(lab)
    wait_until(lambda: min(points(lab), default="") > first, "the first point to expire", 60)
    for at, reason in [(first, "begins later"), ("noon", "not a time"),
                       ("2999-01-01T00:00:00Z", "in the future")]:
        refused = lab.promote(at=at, check=False)
        assert refused.returncode == 1 and reason in refused.stderr
    assert lab.status("west")["role"] == "target"
