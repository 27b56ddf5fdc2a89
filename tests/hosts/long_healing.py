"""Hosts are lost for good, nobody acts, and their copies are rebuilt on the others.

It runs only if this file is named, as it needs four idle cores for over two minutes.
"""

from harness import Lab, wait_until
from hosts.test_healing import PATIENCE, rebuilds_in_the_log
from hosts.test_move import await_clients, owners, under_load
from steps import small_lab


def await_protection_without(lab: Lab, *lost: str) -> None:
    def is_protected() -> bool:
        east, west = lab.status("east"), lab.status("west")
        holders = {place["node"] for part in ("shards", "local_copies")
                   for place in east[part].values()}
        assert not holders & set(lost), east
        assert not any(site[key] for site in (east, west) for key in ("moves", "to_rebuild"))
        assert all(copy["current"] for copy in east["local_copies"].values()), east
        assert east["databases_down_after_a_loss"] == [], east
        assert not any(name in line for name in lost
                       for line in east["exposures"] + west["exposures"]), (east, west)
        return bool(east["serving"] and west["promotable"])
    wait_until(is_protected, f"full protection without {lost}", PATIENCE)


def test_three_hosts_that_serve_a_database_in_turn_are_lost(lab: Lab) -> None:
    small_lab(lab, hosts=16, standby_nodes=3,
              set=["replication.source_copies=2", "failover.rebuild_after=3s"])
    lost: list[str] = []
    with under_load(lab):
        for _ in range(3):
            await_protection_without(lab, *lost)
            await_clients(lab)
            lost.append(owners(lab)["mbx000"])
            lab.wipe(lost[-1])
        await_protection_without(lab, *lost)
        lab.wipe("west-0")
        await_protection_without(lab, *lost, "west-0")
        for node in *lost, "west-0":
            wait_until(lambda: any(one["command"].endswith(f"in place of {node}")
                                   for one in rebuilds_in_the_log(lab)), "the log to have it")
