"""A node of the promoted site is dead while the old source rejoins."""

import os

import nbd
import pytest

from harness import Lab

MAIL = os.urandom(4096)


@pytest.mark.parametrize("is_mirrored", [True, False])
def test_the_other_databases_get_their_remote_copy(lab: Lab, is_mirrored: bool) -> None:
    lab.up(hosts=3, databases=3, standby_nodes=3, volume_size="8MiB", journal_size="8MiB",
           set=[f"replication.mirrors={'on' if is_mirrored else 'off'}"])
    lab.wait_until_replicated()
    lab.kill("east")
    lab.wait_until_on_every_copy()
    lab.promote()
    lab.connect("west", "db002.data").pwrite(MAIL, 0, nbd.CMD_FLAG_FUA)
    lab.wait_for_status("west", mirrored_shards=3 if is_mirrored else 0)
    volume = lab.connect("west", "db000.data")
    lab.kill("west-2")
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    volume.pwrite(MAIL, 0, nbd.CMD_FLAG_FUA)
    if is_mirrored:
        lab.tidemark("rejoin", site="east", yes=True)
    else:
        said = lab.tidemark("rejoin", site="east", yes=True, without_node="west-2").stdout
        assert "mbx002" in said and "detached" in said
    lab.wait_until_replicated("east")

    lab.kill("west")
    lab.promote("east")
    assert lab.connect("east", "db000.data").pread(4096, 0) == MAIL
    if is_mirrored:
        assert lab.connect("east", "db002.data").pread(4096, 0) == MAIL
    else:
        assert "db002.data@stale" in lab.exports("east")
