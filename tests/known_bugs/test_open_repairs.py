"""Open bugs of `verify --repair`."""

from drills import connect
from expected import promise, shows
from harness import Lab
from steps import BLOCK, small_lab
from recovery.test_backup import exports_of
from recovery.test_going_back_repaired import make_a_copy_differ


@shows("K23: a repair changes a snapshot that exists already.")
def test_a_repair_changes_no_snapshot(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, journal_size="1MiB")
    make_a_copy_differ(lab)
    lab.tidemark("snapshot", "create", "kept", site="west")
    snapshot = connect(exports_of(lab, "kept")["db000.data"])
    before = snapshot.pread(BLOCK, 0)
    lab.tidemark("verify", site="west", repair=True, trust_source=True, yes=True)
    with promise():
        assert snapshot.pread(BLOCK, 0) == before
