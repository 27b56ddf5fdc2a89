"""Networks that still carry something, on real TCP."""

import time

from harness import Lab, run


def test_a_link_that_drops_large_packets_is_a_problem_at_every_look(lab: Lab) -> None:
    def in_both_sites(*command: str) -> None:
        for node in ("east-0", "west-0"):
            run("nsenter", f"--target={lab.members()[node]['pid']}", "--net", *command)

    lab.up(hosts=3, volume_size="64MiB")
    in_both_sites("ip", "link", "set", "wan", "mtu", "9000", "gso_max_segs", "1")
    lab.stop("east-0", "east-1", "east-2")  # Only new connections use the larger packets.
    lab.start("east-0", "east-1", "east-2")
    lab.wait_for_status("east", timeout=20, serving=True)
    lab.start_load(rate="4MB/s", duration="100s", content="encrypted")
    lab.wait_until_replicated(timeout=20)
    in_both_sites("nft", "add rule ip lab faults iifname wan meta length > 1500 drop")
    # Nodes then try smaller packets. Past a connection's greetings, those are lost too.
    in_both_sites("nft", "add chain ip lab tracked { type filter hook prerouting priority 0; };"
                  "add rule ip lab tracked iifname wan meta length > 500"
                  " ct original bytes > 8000 drop")
    time.sleep(10)
    cut, end = lab.status("east")["committed_cut"], time.monotonic() + 45
    while time.monotonic() < end:
        status = lab.status("east")
        assert status["committed_cut"] == cut, "the fault did not stop the commits"
        state, lag = status["state"], status["lag_seconds"]
        assert status["problems"] or lag < 10, f"{state} with no problem, at a lag of {lag} s"
        time.sleep(0.5)
