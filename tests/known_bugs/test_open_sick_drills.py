"""Open bugs of drills with more than one sick copy."""

from drills import connect, start_drill
from expected import promise, shows
from harness import Lab, wait_until
from steps import MAIL, small_lab


@shows("N29: a drill starts on a copy whose disk hangs, if its shard has no other.")
def test_no_drill_starts_where_every_copy_hangs(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, disks="ext4", disk_size="512MiB")
    lab.tidemark("snapshot", "create", "kept", site="west")
    lab.slow("west-0", disk="hung")
    try:
        lab.connect("east", "db000.data").pwrite(MAIL, 0)
        wait_until(lambda: "its disk hangs" in str(lab.status("west")), "the hang to show")
        done = lab.tidemark("drill", "start", site="west", snapshot="kept", check=False)
        with promise():
            assert done.returncode == 1
    finally:
        lab.slow("west-0")


@shows("N82: a copy that restarts forgets that the other, which is cut off, runs a drill.")
def test_no_second_drill_starts_after_the_other_copy_restarts(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.wait_until_on_every_copy()
    uri = start_drill(lab)["db000.data"]
    connect(uri).pwrite(MAIL, 0)
    runner, other = ("west-0", "west-1") if "west-0" in uri else ("west-1", "west-0")
    lab.kill(other)
    lab.start(other)
    lab.wait_until_on_every_copy()
    lab.isolate(runner)
    lab.wait_until_replicated()
    done = lab.tidemark("drill", "start", site="west", check=False)
    with promise():
        assert done.returncode == 1
