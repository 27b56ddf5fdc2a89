"""The standby remembers that it has committed a shard, also once that is detached."""

import nbd

from drills import write_and_replicate
from harness import Lab, wait_until

OLDER, LATER = b"older".ljust(4096), b"later".ljust(4096)
UNMIRRORED = "replication.mirrors=off"


def test_a_promotion_waits_for_the_copy_with_a_detached_shards_last_cut(lab: Lab) -> None:
    lab.up(volume_size="16MiB", set=UNMIRRORED)
    write_and_replicate(lab, OLDER)
    lab.wait_until_on_every_copy()
    lab.stop("west-0")
    write_and_replicate(lab, LATER)
    lab.kill("east-0")
    wait_until(lambda: lab.tidemark("detach", "mbx000", site="east", yes=True), "the detach")
    lab.wait_until_replicated()
    lab.kill("west-1")
    lab.start("west-0")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()

    lab.start("west-1")
    wait_until(lambda: lab.tidemark("attach", "db000", site="west", yes=True), "the attach")
    assert lab.connect("west", "db000.data").pread(4096, 0) == LATER


def test_a_detached_shard_whose_disks_are_all_empty_does_not_pass_for_new(lab: Lab) -> None:
    lab.up(databases=2, volume_size="16MiB", set=UNMIRRORED)
    write_and_replicate(lab, LATER, volume="db001.data")
    uri = lab.exports("east")["db001.data"]
    lab.kill("east-1")
    wait_until(lambda: lab.tidemark("detach", "mbx001", site="east", yes=True), "the detach")
    lab.wait_until_replicated()
    lab.wipe("east", "west-0", "west-1")
    lab.start("all")

    def verdict() -> str:
        if any("mbx001" in one and "is not new" in one for one in lab.status("east")["problems"]):
            return "waits"
        try:
            nbd.NBD().connect_uri(uri)
        except nbd.Error:
            return ""
        return "serves"
    assert wait_until(verdict, "the shard to be judged") == "waits"
