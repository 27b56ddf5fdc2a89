"""One host's paths are bad. The whole image goes on."""

import time

from expected import may_show, promise
from harness import Lab, run


def test_a_host_that_is_very_far_from_its_leader_is_part_of_a_cut(lab: Lab) -> None:
    lab.up(hosts=3, volume_size="64MiB")
    far = "east-1" if lab.status("east")["leader"] == "east-0" else "east-0"
    lab.start_load(rate="2MB/s", duration="100s")
    lab.slow(far, network="600ms")
    time.sleep(40)
    lag = lab.status("west")["lag_seconds"]
    assert lag is not None and lag <= 30


def test_a_host_that_loses_large_packets_holds_no_image_back(lab: Lab) -> None:
    lab.up(hosts=3, volume_size="64MiB")
    lab.wait_for_status("east", timeout=20, survives_one_loss=True)
    lab.start_load(rate="1MB/s", duration="100s", content="encrypted")
    lab.wait_until_replicated(timeout=20)
    members = lab.members()
    host = members["east-1"]["address"]
    for node in ("east-0", "west-0"):
        run("nsenter", f"--target={members[node]['pid']}", "--net", "nft",
            f"add rule ip lab faults ip saddr {host} meta length > 1200 drop")
    end = time.monotonic() + 45
    while time.monotonic() < end:
        status = lab.status("west")
        assert (status["lag_seconds"] or 0) <= 30, status
        time.sleep(0.5)


@may_show("N267: a busy host without its peers can stay left behind")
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
