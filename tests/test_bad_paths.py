"""One host's paths are bad. The whole image goes on."""

import time

from harness import Lab


def test_a_host_that_is_very_far_from_its_leader_is_part_of_a_cut(lab: Lab) -> None:
    lab.up(hosts=3, volume_size="64MiB")
    far = "east-1" if lab.status("east")["leader"] == "east-0" else "east-0"
    lab.start_load(rate="2MB/s", duration="100s")
    lab.slow(far, network="600ms")
    time.sleep(40)
    lag = lab.status("west")["lag_seconds"]
    assert lag is not None and lag <= 30
