"""Open bugs of volumes that are added, or that lie in two shards."""

import tomllib

from expected import promise, shows
from harness import Lab
from steps import comes_true, fetch, small_lab, start_with_port


@shows("N113: a failover parts a database's shards, and status still calls it served.")
def test_a_database_that_no_host_claims_is_listed_as_unserved(lab: Lab) -> None:
    small_lab(lab, databases=6, shards_per_host=2, no_start=True)
    shards = tomllib.loads(lab.config.read_text())["shards"]
    _, second = (name for name, one in shards.items() if one["home"]["east"] == "east-0")
    with lab.config.open("a") as config:
        config.write(f'\n[[shards.{second}.volumes]]\n'
                     'name = "db000.index"\ndatabase = "db000"\nsize = "2MiB"\n')
    hosts = start_with_port(lab)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    lab.wait_for_status("west", serving=True)
    with promise():
        assert (any(fetch(host, "/serves/db000")[0] == 200 for host in hosts.values())
                or not comes_true(lambda: lab.status("west")["unserved_databases"] == [], 20))
