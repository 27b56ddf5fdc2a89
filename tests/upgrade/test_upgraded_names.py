"""The export names that clients of 0.2.0 hold."""

import nbd
import pytest

from deployment import Deployment
from drills import connect
from harness import BIN, wait_until
from steps import BLOCK, MAIL, MIB, takes_writes


def wait_until_confirmed_again(group: Deployment, node: str) -> None:
    def since_it_stopped() -> str:
        return (group.scratch / f"{node}.log").read_text().partition(f"{node}: stopped")[2]
    wait_until(lambda: "confirms that site west" in since_it_stopped(), f"a word for {node}")


@pytest.mark.parametrize("is_promoted_first", [True, False])
def test_a_prepared_uri_lasts_only_if_the_old_release_promoted(group: Deployment,
                                                               is_promoted_first: bool) -> None:
    def upgrade() -> None:
        group.program = group.command_program = BIN / "tidemark"
        for node in "west-0", "west-1", "west-2":
            group.processes[node].terminate()
            group.processes[node].wait()
            group.start_node(node)
            if is_promoted_first:  # A source that was down as a whole would wait for `confirm`.
                wait_until_confirmed_again(group, node)

    group.program = group.command_program = BIN.parent / "release-0.2.0/bin/tidemark"
    group.init(log_size=MIB, data_size=MIB)
    group.start()
    prepared = group.tidemark("exports", site="west").stdout.split()[1]
    if not is_promoted_first:
        upgrade()
    wait_until(lambda: group.status("west")["promotable"], "an image")
    group.kill("east")
    group.tidemark("promote", site="west", yes=True)
    if is_promoted_first:
        connect(prepared).pwrite(MAIL, 0)
        upgrade()
    wait_until(lambda: takes_writes(group, "west"), "the site to serve")
    if is_promoted_first:
        assert connect(prepared).pread(BLOCK, 0) == MAIL
    else:
        with pytest.raises(nbd.Error):
            connect(prepared)
