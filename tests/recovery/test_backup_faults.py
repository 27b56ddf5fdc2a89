"""Backups of a group that is stalled, sick or switched over, and over many nights."""

import os
import re
import time
from datetime import datetime, timezone
from pathlib import Path

from drills import write_and_replicate
from harness import BIN, Lab, run, wait_until
from steps import BLOCK, MAIL, MIB, small_lab
from recovery.test_backup import BACKUP, VOLUME, back_up, try_backup

ROOT = Path(__file__).parents[2]


def compare(lab: Lab, backup: Path) -> None:
    run("qemu-img", "compare", "-F", "raw", backup / f"{VOLUME}.qcow2", lab.exports("east")[VOLUME])


def snapshots(lab: Lab) -> list[str]:
    listed = lab.tidemark("snapshot", "list", site="west").stdout
    return [line.split()[0] for line in listed.splitlines()]


def test_a_backup_of_a_stalled_standby_is_dated_by_its_cut(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.isolate_source()
    lab.connect("east", VOLUME).pwrite(MAIL, 0)
    answered = time.time()
    lag = lab.status("west")["lag_seconds"]
    wait_until(lambda: lab.status("west")["lag_seconds"] > lag + 4, "the standby to fall behind")
    backups = [back_up(lab), back_up(lab)]
    for backup in backups:
        dated = datetime.strptime(backup.name[:15], "%Y%m%dT%H%M%S").replace(tzinfo=timezone.utc)
        assert dated.timestamp() < answered + 2
    lab.link("up")
    lab.wait_until_replicated()
    backups.append(back_up(lab))
    assert backups == sorted(backups[0].parent.iterdir())
    assert [one.name.split("-")[1] for one in backups] == ["full", "incremental", "incremental"]
    compare(lab, backups[-1])


def test_a_chain_ends_before_it_is_too_long_to_open(lab: Lab) -> None:
    small_lab(lab, hosts=1, volume_size="1MiB")
    write_and_replicate(lab, MAIL)
    first = back_up(lab)
    last = first.rename(first.with_name("20200101T000000.000Z-full"))
    for count in range(1, 88):
        link = last.with_name(f"20200101T000000.{count:03}Z-incremental")
        link.mkdir()
        (last / "snapshot").rename(link / "snapshot")
        for file in last.glob("*.qcow2"):
            run("qemu-img", "create", "-u", "-f", "qcow2", "-F", "qcow2", "-b",
                f"../{last.name}/{file.name}", link / file.name, "1M")
        last = link
    backups = [back_up(lab, full_every=168) for _ in range(3)]
    assert [one.name.split("-")[1] for one in backups] == ["incremental", "incremental", "full"]
    for backup in backups:
        compare(lab, backup)


def test_a_chain_whose_folders_are_named_after_their_snapshots_is_extended(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    full = back_up(lab)
    (full / "snapshot").unlink()  # 0.2.0 had no such file.
    full.rename(full.with_name(snapshots(lab)[0].split("-")[2] + "-full"))
    write_and_replicate(lab, MAIL)
    backup = back_up(lab)
    assert backup.name.endswith("-incremental")
    compare(lab, backup)


def test_two_chains_at_one_path_stay_incremental(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    path, *disks = (lab.scratch / name for name in ("backups", "one", "other"))
    for folder in path, *disks:
        folder.mkdir()
    for kind in "full", "incremental":
        for disk in disks:
            done = run("unshare", "-m", "sh", "-c", f'mount --bind {disk} {path} && exec "$@"', "-",
                       "env", f"PATH={BIN}:{os.environ['PATH']}", BACKUP, config=lab.config,
                       site="west", to=path)
            assert done.stdout.endswith(f"-{kind}\n"), done.stderr


def test_a_backup_turns_to_the_other_copy_when_one_goes_silent(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    write_and_replicate(lab, os.urandom(4 * MIB))
    lab.wait_until_on_every_copy()
    tool = lab.scratch / "tools/qemu-img"
    tool.parent.mkdir()
    tool.write_text(f"""#!/bin/sh
        [ $1 != convert ] || kill -STOP {lab.members()["west-0"]["pid"]}
        exec /usr/bin/qemu-img "$@"
        """)
    tool.chmod(0o755)
    done = run("env", f"PATH={tool.parent}:{BIN}:{os.environ['PATH']}", "timeout", 100, BACKUP,
               config=lab.config, site="west", to=lab.scratch / "backups")
    assert re.search("nothing has come .*west-0", done.stderr)
    compare(lab, Path(done.stdout.strip()))


def test_other_databases_are_backed_up_while_a_host_is_left_behind(lab: Lab) -> None:
    small_lab(lab, hosts=2, set="replication.mirrors=off")
    write_and_replicate(lab, MAIL)
    source = lab.exports("east")[VOLUME]
    lab.kill("east-1")
    wait_until(lambda: lab.status("west")["left_behind"], "a host to be left behind")
    for databases in [], ["db000", "db001"]:
        done = try_backup(lab, database=databases)
        assert done.returncode == 1 and done.stderr.endswith("not protected: db001.\n"), done.stderr
        backup = Path(done.stdout.strip())
        assert not backup.name.endswith("-full") and not list(backup.glob("db001*"))
        run("qemu-img", "compare", "-F", "raw", backup / f"{VOLUME}.qcow2", source)


def test_a_backup_that_is_whole_exits_with_0(lab: Lab) -> None:
    small_lab(lab, hosts=1, disks="ext4", disk_size="512MiB")
    write_and_replicate(lab, b"older")
    back_up(lab)
    lab.fill("west-0")
    write_and_replicate(lab, MAIL)
    backup = back_up(lab)
    compare(lab, backup)
    assert snapshots(lab) == (backup / "snapshot").read_text().split()


def test_the_timers_command_follows_a_switchover(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    back_up(lab)
    lab.tidemark("switchover", site="west", yes=True)
    lab.connect("west", VOLUME).pwrite(MAIL, 0)
    lab.wait_until_replicated("east")
    backup = back_up(lab)
    assert backup.name.endswith("-full")
    run("qemu-img", "compare", "-F", "raw", backup / f"{VOLUME}.qcow2", lab.exports("west")[VOLUME])


def test_the_timer_fires_when_summer_time_begins() -> None:
    timer = (ROOT / "packaging/systemd/tidemark-backup@.timer").read_text()
    for skipped_hour in range(4):
        said = run("env", f"TZ=CET-1CEST,M3.5.0/{skipped_hour},M10.5.0/3", "systemd-analyze",
                   "calendar", *re.findall(r"OnCalendar=(.*)", timer), base_time="2027-03-27 20:00")
        assert re.findall(r"Next elapse: \w+ (\S+)", said.stdout) == ["2027-03-28"]


def test_the_proxy_starts_though_a_name_does_not_resolve() -> None:
    run("unshare", "--net", "haproxy", "-c", "-f", ROOT / "examples/dovecot/haproxy.cfg")


def test_an_incremental_backup_reads_no_holes(lab: Lab) -> None:
    small_lab(lab, hosts=1, volume_size="4GiB")
    volume = lab.connect("east", VOLUME)
    for at in 1023, 1024, 2500, 3072:
        volume.pwrite(os.urandom(MIB), at * MIB)
    lab.wait_until_replicated()
    back_up(lab)
    for part in 1, 2:  # As fstrim does with free space.
        volume.trim(1024 * MIB, part * 1024 * MIB)
    write_and_replicate(lab, MAIL, 2000 * MIB + BLOCK)
    tool = lab.scratch / "tools/qemu-io"
    tool.parent.mkdir()
    tool.write_text('#!/bin/sh\ntee -a "$0.log" | /usr/bin/qemu-io "$@"\n')
    tool.chmod(0o755)
    done = run("env", f"PATH={tool.parent}:{BIN}:{os.environ['PATH']}", BACKUP, config=lab.config,
               site="west", to=lab.scratch / "nightly backups")
    assert done.stdout.endswith("-incremental\n")
    compare(lab, Path(done.stdout.strip()))
    reads = re.findall(r"read -q \d+ (\d+)", tool.with_suffix(".log").read_text())
    assert 0 < sum(map(int, reads)) < 64 * MIB


def test_an_incremental_backup_keeps_no_tables_for_trimmed_free_space(lab: Lab) -> None:
    small_lab(lab, hosts=1, volume_size="4GiB")
    volume = lab.connect("east", VOLUME)
    for at in 0, 1024 * MIB - BLOCK, 2048 * MIB - BLOCK, 2500 * MIB + BLOCK:
        volume.pwrite(os.urandom(2 * BLOCK), at)
    lab.wait_until_replicated()
    back_up(lab)
    write_and_replicate(lab, MAIL, 1500 * MIB)  # So that two files of the chain have data there.
    back_up(lab)
    for part in 1, 2:
        volume.trim(1024 * MIB, part * 1024 * MIB)
    write_and_replicate(lab, MAIL, 2000 * MIB + BLOCK)
    backup = back_up(lab)
    compare(lab, backup)
    assert backup.name.endswith("-incremental")
    assert (backup / f"{VOLUME}.qcow2").stat().st_size < MIB
