"""Open bugs of rollbacks."""

from drills import write_and_replicate
from expected import promise, shows
from harness import Lab
from steps import BLOCK, MAIL, small_lab


@shows("K17: a rollback keeps another database's write that depended on one that it undoes.")
def test_a_rollback_keeps_the_order_across_databases(lab: Lab) -> None:
    small_lab(lab, hosts=2)
    lab.tidemark("snapshot", "create", "good", site="west")
    volumes = "db000.data", "db001.data"
    for volume in volumes:
        write_and_replicate(lab, MAIL, volume=volume)
    lab.tidemark("rollback", "db000", site="east", to="good", yes=True)
    first, second = (lab.connect("east", volume).pread(BLOCK, 0) == MAIL for volume in volumes)
    with promise():
        assert first or not second
