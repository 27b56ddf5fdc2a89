"""Open bugs that give a wrong answer, on real processes."""

from expected import promise, shows
from harness import Lab, wait_until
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


@shows("K16: beside an empty etcd, a promoted trial's folder looks like the promoted site's own.")
def test_a_promoted_trials_folder_is_not_taken_beside_an_empty_etcd(lab: Lab) -> None:
    lab.up(hosts=1, standby_nodes=1, volume_size="4MiB")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    lab.kill("all")
    lab.wipe("east", "west-etcd")  # All that is left of the trial is this node's folder.
    starts = lab.log("west-0").count("runs on")
    lab.start("west", check=False)

    def log_of_its_verdict() -> str:
        log = lab.log("west-0")
        assert "may be another group's" in log or log.count("runs on") > starts
        return log
    log = wait_until(log_of_its_verdict, "it to judge its folder")
    with promise():
        assert "may be another group's" in log
