# H8: a path that drops large packets stalls the image, and status shows no problem.
# Takes about 60 s.
"""Both ends use jumbo frames, and the path silently drops packets over 1500 bytes.

Right: no write waits, an MTU of 1500 mends it, and while no cut commits, status shows a problem.
"""
import time

from field_rig import Lab, finish, run, writers, wrong_after_failover

RULE = ("add table ip path; add chain ip path in { type filter hook prerouting priority -400; };"
        "add rule ip path in iifname wan meta length > 1500 drop")


def in_both_sites(*words: str) -> None:
    for site in ("east", "west"):
        run(*lab.inside(site), *words)


with Lab() as lab:
    in_both_sites("ip", "link", "set", "wan", "mtu", "9000", "gso_max_segs", "1")
    lab.start()
    load = writers(lab, size=16384)
    time.sleep(3)
    in_both_sites("nft", RULE)
    time.sleep(10)
    cut, quiet = lab.status("east", "--local")["committed_cut"], []
    for _ in range(20):
        time.sleep(1.7)
        status = lab.status("east", "--local")
        if status["committed_cut"] == cut and not status["problems"]:
            quiet.append(status["state"])
    print(f"lag {lab.lag():.0f} s; states shown with no problem: {sorted(set(quiet))}")
    in_both_sites("ip", "link", "set", "wan", "mtu", "1500")
    wrong = wrong_after_failover(lab, load)
    wait = max(writer.longest for writer in load)
    finish(not wrong and wait < 2 and not quiet,
           f"{wrong} wrong sectors; longest write {wait:.2f} s; "
           f"stuck with no problem shown in {len(quiet)} of 20 looks")
