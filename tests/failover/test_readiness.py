"""Once the status says that a site is ready, the command that needs it works at the first try."""

from drills import connect, next_point, start_drill, write_and_replicate
from harness import Lab

MAIL = b"mail" * 1024


def restart(lab: Lab, site: str, **ready) -> None:
    lab.kill(f"{site}-0", f"{site}-1")
    lab.start(site)
    lab.wait_for_status(site, **ready)


def test_a_new_lab_can_be_verified(lab):
    lab.up()
    assert "The sites are equal" in lab.tidemark("verify", site="west").stdout


def test_a_restarted_source_that_is_serving_takes_writes(lab):
    lab.up()
    exports = lab.exports("east")
    restart(lab, "east", serving=True)
    for uri in exports.values():
        connect(uri).pwrite(MAIL, 0)


def test_a_restarted_standby_that_is_promotable_starts_a_drill_and_goes_back(lab):
    lab.up(set=["history.window=4min", "history.interval=500ms"])
    write_and_replicate(lab, MAIL)
    point = next_point(lab)
    lab.start_load(rate=2000, duration="10min")
    lab.wait_until_replicated()
    restart(lab, "west", promotable=True)
    start_drill(lab)
    lab.kill("east")
    restart(lab, "west", promotable=True)
    lab.promote(at=point)
    assert lab.connect("west", "db000.data").pread(len(MAIL), 0) == MAIL


def test_a_restarted_site_that_is_streaming_can_be_verified_and_switched_over(lab):
    lab.up()
    write_and_replicate(lab, MAIL)
    for site in "east", "west":
        restart(lab, site, state="streaming", problems=[])
        lab.tidemark("verify", site="west")
    restart(lab, "east", state="streaming", problems=[])
    lab.tidemark("switchover", site="west")
    assert lab.connect("west", "db000.data").pread(len(MAIL), 0) == MAIL
