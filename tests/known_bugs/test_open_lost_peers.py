"""Open bugs of a host that reaches the standby, but not its own site."""

import time

from expected import may_show, promise
from harness import Lab


@may_show("N118: a busy host that has lost its peers puts the whole image over 30 s behind.")
def test_a_busy_host_without_its_peers_keeps_the_lag_under_30_s(lab: Lab) -> None:
    lab.up(hosts=3, volume_size="128MiB", journal_size="8MiB")
    load = lab.start_load(rate="18MB/s", duration="100s", content="encrypted")
    leader = lab.wait_for_status("east", timeout=20, survives_one_loss=True)["leader"]
    far, other = sorted({"east-0", "east-1", "east-2"} - {leader})
    lab.part([far], [leader, other])
    end = time.monotonic() + 65
    while time.monotonic() < end:
        status = lab.status("west")
        assert load.poll() is None, lab.log("load")
        with promise():
            assert (status["lag_seconds"] or 0) <= 30, status
        time.sleep(0.5)
