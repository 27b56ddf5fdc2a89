"""Open bugs of handovers."""

from expected import promise, shows
from harness import Lab, wait_until
from steps import LOCAL_COPIES, MAIL, small_lab


@shows("N38: with start_unconfirmed, a host that died before a rejoin is never handed over.")
def test_a_host_that_may_start_unconfirmed_is_handed_over_after_the_rejoin(lab: Lab) -> None:
    small_lab(lab, standby_nodes=3, set=[*LOCAL_COPIES, "failover.start_unconfirmed=true"])
    lab.kill("east")
    lab.promote()
    lab.connect("west", "db000.log").pwrite(MAIL, 0)
    owner = lab.wait_for_status("west", mirrored_shards=3)["shards"]["mbx000"]["node"]
    lab.kill(owner)
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    wait_until(lambda: lab.tidemark("rejoin", site="east", yes=True, without_node=owner), "rejoin")
    lab.wait_until_replicated("east")
    with promise():
        lab.wait_for_status("west", timeout=20, unserved_databases=[])
