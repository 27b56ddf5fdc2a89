"""Open bugs of a large group's start."""

import os

from expected import may_show, promise
from harness import BIN, Lab, run


@may_show("K42: sixty hosts that start on four cores take over 2 min.")
def test_sixty_hosts_start_on_four_cores(lab: Lab) -> None:
    """Release 493d7fa took under 50 s."""
    lab.up(hosts=60, databases=60, standby_nodes=20, volume_size="1MiB", journal_size="8MiB",
           no_start=True)
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-4:]))
    run("taskset", "--cpu-list", cores, BIN / "tidemark-lab", "start", "all", dir=lab.dir)
    with promise():
        lab.wait_for_status("east", timeout=60, serving=True)
