"""Open bugs of drills with more than one sick copy."""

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
