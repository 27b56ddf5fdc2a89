"""Open bugs that end an engine's TCP connection."""

import nbd
import pytest

from drills import write_and_replicate
from expected import promise, shows
from harness import Lab, run
from steps import MAIL, small_lab, start_with_port


def start_on_tcp(lab: Lab) -> None:
    small_lab(lab, hosts=1, no_start=True)
    start_with_port(lab, "nbd_address", 10809)


@shows("K33: a reader under the plain name ends the engine's TCP connection.")
def test_a_reader_leaves_the_engine_connected(lab: Lab) -> None:
    start_on_tcp(lab)
    engine = lab.connect("east", "db000.data")
    engine.pwrite(MAIL, 0)
    run("nbdcopy", lab.exports("east")["db000.data"], "null:")
    with promise():
        engine.pwrite(MAIL, 0)


@shows("N84: after a rollback, the old client's refused write ends the new one's connection.")
def test_a_refused_write_leaves_the_next_engine_connected(lab: Lab) -> None:
    start_on_tcp(lab)
    write_and_replicate(lab, b"good")
    lab.tidemark("snapshot", "create", "good", site="west")
    old = lab.connect("east", "db000.data")
    old.pwrite(MAIL, 0)
    lab.tidemark("rollback", "db000", site="east", to="good", yes=True)
    new = lab.connect("east", "db000.data")
    with pytest.raises(nbd.Error):
        old.pwrite(MAIL, 0)
    with promise():
        new.pwrite(MAIL, 0)
