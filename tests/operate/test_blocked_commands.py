"""A command that cannot reach its end says so, and leaves the mail running."""

import os

import pytest

from deployment import Deployment
from harness import BIN, Lab, run, wait_until
from steps import small_lab, takes_writes


def test_a_command_that_etcd_blocks_stops_no_database(group: Deployment) -> None:
    group.init(log_size="4MiB", data_size="4MiB")
    for settings in group.dir.rglob("etcd.env"):
        settings.write_text(settings.read_text() + 'ETCD_QUOTA_BACKEND_BYTES="4000000"\n')
    group.start()
    wait_until(lambda: group.tidemark("status", "--check", site="east"), "all to be well")
    group.tidemark("snapshot", "create", "good", site="west")
    with pytest.raises(AssertionError, match="space exceeded"):
        for key in range(100):
            group.etcdctl("east", "put", f"other/{key}", value=b"x" * 400_000)
    wait_until(lambda: "space alarm" in str(group.status("east")["problems"]), "the alarm to show")
    wait_until(lambda: takes_writes(group), "a write")
    for line in ("move east-0 --site=east", "switchover --site=west",
                 "rollback db000 --to=good --site=east"):
        refused = run(BIN / "tidemark", *line.split(), config=group.config, yes=True, check=False)
        assert "nothing was" in refused.stderr and "etcd" in refused.stderr
        wait_until(lambda: takes_writes(group), f"a write after {line}")


def test_a_rejoin_ends_when_its_site_is_promoted(lab: Lab) -> None:
    small_lab(lab, hosts=1, volume_size="64MiB", journal_size="64MiB")
    lab.promote()
    lab.connect("west", "db000.data").pwrite(os.urandom(32 << 20), 0)
    lab.tidemark("limit", "200kB/s", site="west")
    lab.wait_for_status("west", bandwidth_cap_bytes_per_second=200_000)
    lab.wait_for_status("east", state="fenced")
    rejoin = lab.spawn("rejoin", BIN / "tidemark", "rejoin", f"--config={lab.config}",
                       "--site=east", "--yes")
    lab.wait_for_status("east", role="target")
    lab.kill("west")
    wait_until(lambda: lab.promote("east", image="before-rejoin"), "the promotion")
    assert rejoin.wait(20) != 0
