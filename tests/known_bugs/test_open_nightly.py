"""Open bugs that cost a night its backup, or make it slow."""

import re
import time
from pathlib import Path

from drills import write_and_replicate
from expected import may_show, promise, shows
from harness import Lab, run, wait_until
from steps import MAIL, MIB, small_lab
from test_backup import back_up, try_backup

TIMER = Path(__file__).parents[2] / "packaging/systemd/tidemark-backup@.timer"


@shows("N53: the backup's timer skips the night when summer time begins.")
def test_the_timer_fires_when_summer_time_begins() -> None:
    said = run("env", "TZ=CET-1CEST,M3.5.0,M10.5.0/3", "systemd-analyze", "calendar",
               *re.findall(r"OnCalendar=(.*)", TIMER.read_text()), base_time="2027-03-28 00:00")
    (day,) = re.findall(r"Next elapse: \w+ (\S+)", said.stdout)
    with promise():
        assert day == "2027-03-28"


@shows("N53: after a switchover, the timer's command fails.")
def test_the_timers_command_works_after_a_switchover(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.tidemark("switchover", site="west", yes=True)
    lab.wait_until_replicated("east")
    with promise():
        back_up(lab)


@shows("N65: with one source host left behind, no database is backed up.")
def test_other_databases_are_backed_up_while_a_host_is_left_behind(lab: Lab) -> None:
    small_lab(lab, hosts=2, set="replication.mirrors=off")
    lab.kill("east-1")
    wait_until(lambda: lab.status("west")["left_behind"], "a host to be left behind")
    done = try_backup(lab)
    with promise():
        assert list(lab.scratch.glob("*backups/*/db000.data.qcow2")), done.stderr


@may_show("N90: one full standby disk makes a whole backup exit with 1.")
def test_a_backup_that_is_whole_exits_with_0(lab: Lab) -> None:
    small_lab(lab, hosts=1, disks="ext4", disk_size="512MiB")
    write_and_replicate(lab, b"older")
    back_up(lab)
    lab.fill("west-0")
    write_and_replicate(lab, MAIL)
    with promise():
        back_up(lab)


@may_show("N86: after a trim, an incremental backup reads space that never held data.")
def test_an_incremental_backup_is_no_slower_than_a_full_one(lab: Lab) -> None:
    small_lab(lab, hosts=1, volume_size="4GiB")
    back_up(lab)
    for part in 1, 2:  # As fstrim does with free space.
        lab.connect("east", "db000.data").trim(1024 * MIB, part * 1024 * MIB)
    write_and_replicate(lab, MAIL)

    def seconds(**options: object) -> float:
        began = time.monotonic()
        back_up(lab, **options)
        return time.monotonic() - began
    incremental, full = seconds(), seconds(full_every=1)
    with promise():
        assert incremental < full + 3
