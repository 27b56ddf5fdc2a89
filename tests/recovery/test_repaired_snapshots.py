"""No export name shows other bytes after `verify --repair` than before."""

import nbd
import pytest

from drills import connect, start_drill
from harness import Lab, wait_until
from recovery.test_going_back_repaired import make_a_copy_differ
from recovery.test_named_snapshots import exports_of
from steps import BLOCK, small_lab


def test_a_repair_changes_no_snapshot(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, journal_size="1MiB")
    mail = make_a_copy_differ(lab, "east-0")
    lab.tidemark("snapshot", "create", "kept", site="west")
    uri = exports_of(lab, "kept")["db000.data"]
    snapshot, drill = connect(uri), connect(start_drill(lab)["db000.data"])
    before = snapshot.pread(BLOCK, 0)
    assert drill.pread(BLOCK, 0) == before == mail[:BLOCK]
    lab.tidemark("verify", site="west", repair=True, trust_source=True, yes=True)
    assert snapshot.pread(BLOCK, 0) == before
    assert drill.pread(BLOCK, 0) == before

    lab.kill("west-0")
    lab.start("west-0")
    repaired = wait_until(lambda: connect(exports_of(lab, "kept")["db000.data"]), "west-0")
    assert repaired.pread(BLOCK, 0) == b"rot!" + mail[4:BLOCK]
    with pytest.raises(nbd.Error):
        connect(uri)
