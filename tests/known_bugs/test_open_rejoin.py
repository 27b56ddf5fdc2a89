"""Open bugs of a rejoin."""

import json
import os

from expected import promise, shows
from harness import Lab, wait_until
from steps import MIB, small_lab


@shows("N97: a rejoin sends again what the old source did not hear was committed.")
def test_a_rejoin_does_not_send_an_unheard_commit_again(lab: Lab) -> None:
    def wire_bytes(site: str) -> int:
        said = lab.tidemark("status", site=site, json=True, details=True, local=True).stdout
        return sum(int(shard["wire_bytes"])
                   for node in json.loads(said)["nodes"].values() for shard in node["shards"])

    def next_cut() -> int:
        said = lab.tidemark("status", site="west", json=True, details=True, local=True).stdout
        return int(json.loads(said)["nodes"]["west-0"]["shards"][0]["next_cut"])
    small_lab(lab, hosts=1, standby_nodes=1, journal_size="64MiB")
    volume, mail = lab.connect("east", "db000.data"), os.urandom(8 * MIB)
    lab.stop("west-etcd")
    volume.pwrite(mail, 0)
    lab.wait_for_status("east", backlog_bytes=0)
    cut = next_cut()
    wait_until(lambda: next_cut() > cut + 64, "later cuts to cross")
    lab.isolate_source()
    lab.start("west-etcd")
    wait_until(lambda: lab.status("west")["committed_cut"] > cut, "the commit")
    lab.kill("east")
    lab.promote()
    assert lab.connect("west", "db000.data").pread(len(mail), 0) == mail
    lab.link("up")
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("rejoin", site="east", yes=True)
    sent = wire_bytes("west")
    with promise():
        assert sent < len(mail) / 2
