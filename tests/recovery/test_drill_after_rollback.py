"""A rollback takes no earlier point from the drills."""

import json

from drills import connect, next_point, start_drill, write_and_replicate
from harness import Lab

MAIL = b"mail".ljust(4096)


def test_a_drill_shows_a_point_from_before_a_rollback(lab: Lab) -> None:
    lab.up(databases=2, volume_size="16MiB", journal_size="8MiB",
           set=["history.window=5min", "history.interval=1s"])
    cuts = []
    for content in MAIL, bytes(len(MAIL)):
        write_and_replicate(lab, content)
        next_point(lab)
        said = lab.tidemark("drill", "status", site="west", json=True)
        cuts.append(json.loads(said.stdout)["points"][-1]["cut"])
    lab.tidemark("rollback", "db000", site="east", at=cuts[1], yes=True)
    lab.wait_until_replicated()
    assert connect(start_drill(lab, at=cuts[0])["db000.data"]).pread(len(MAIL), 0) == MAIL
