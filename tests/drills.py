"""What the tests of drills and of the history share."""

import time
from datetime import datetime, timezone

import nbd

from harness import BIN, run, wait_until
from harness.client import Client


def start_drill(lab, **options):
    """Returns each volume's URI, and leaves them in `lab.scratch / "drill"` for the checker."""
    lines = lab.tidemark("drill", "start", site="west", **options).stdout
    (lab.scratch / "drill").write_text(lines)
    return dict(line.split(" ", 1) for line in lines.splitlines())


def check_drill(lab, **options):
    from_file = {"exports": lab.scratch / "drill", "record": lab.record, **options}
    return run(BIN / "tidemark-lab", "check", **from_file)


def connect(uri):
    return Client(uri)


def write_and_replicate(lab, data, offset=0, volume="db000.data"):
    lab.connect("east", volume).pwrite(data, offset, nbd.CMD_FLAG_FUA)
    lab.wait_until_replicated()


def wait_for_load(lab):
    log = lab.volume_file("west-0", "mbx000", "db000.log")
    wait_until(lambda: log.stat().st_blocks, "the load to reach the standby", 30)


def points(lab):
    """The times that the standby can go back to, oldest first."""
    lines = lab.tidemark("drill", "status", site="west").stdout.splitlines()
    return [line.split()[0] for line in lines if line[0].isdigit()]


def next_point(lab):
    """A point that holds all that was written before this call, and nothing written after it."""
    after = datetime.fromtimestamp(time.time() + 1, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")
    return wait_until(lambda: [point for point in points(lab) if point > after], "a point", 60)[0]
