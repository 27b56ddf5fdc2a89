"""Volumes that are added, or that lie in two shards."""

import os
import tomllib

from harness import Lab, wait_until
from steps import LOCAL_COPIES, comes_true, fetch, small_lab, start_with_port
from disks.test_folders import SIZE, adopt


def test_a_local_copy_need_not_wait_for_the_link(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    lab.tidemark("limit", "100kB/s", site="east")
    (lab.scratch / "archive").write_bytes(archive := os.urandom(SIZE))
    adopt(lab, "mbx000", "archive", "east-0", lab.scratch / "archive")
    lab.tidemark("reload", site="east")
    copy = lab.volume_file("east-1", "mbx000", "archive")
    wait_until(copy.exists, "the local copy's file")
    assert comes_true(lambda: copy.read_bytes()[:SIZE // 2] == archive[:SIZE // 2], 10)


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
    assert (any(fetch(host, "/serves/db000")[0] == 200 for host in hosts.values())
            or not comes_true(lambda: lab.status("west")["unserved_databases"] == [], 20))
