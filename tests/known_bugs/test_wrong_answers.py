"""Open bugs that give a wrong answer, on real processes."""

from expected import promise, shows
from harness import Lab
from disks.test_mark_keys import public_cell


@shows("K30: with the key of format 2, which follows from ca.crt, a crafted write is refused.")
def test_a_group_that_had_no_secret_takes_any_write(lab: Lab) -> None:
    lab.up(hosts=1, volume_size="16MiB", no_start=True)
    (lab.dir / "tls/marks.secret").unlink()
    lab.start("all")
    lab.wait_for_status("east", serving=True)
    crafted, volume = public_cell(lab, "db000.data", 0), lab.connect("east", "db000.data")
    with promise():
        volume.pwrite(crafted, 0)
        assert volume.pread(len(crafted), 0) == crafted
