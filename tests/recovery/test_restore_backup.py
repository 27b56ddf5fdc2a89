"""`restore-backup` leaves no database that is part backup and part something else."""

import os
import random
import shutil
import subprocess
from functools import cache
from pathlib import Path

import nbd
import pytest

from harness import BIN, Lab, wait_until
from harness.programs import Finished
from recovery.test_backup import back_up
from steps import MIB, edit, small_lab

SIZE = 16 * MIB
VOLUMES = [f"db00{index}.{kind}" for index in (0, 1) for kind in ("log", "data")]


@cache
def content(volume: str, night: int) -> bytes:
    """Each night's has a hole where the one before has data."""
    data = random.Random(f"{volume} {night}").randbytes(SIZE)
    return data[:night * MIB] + bytes(MIB) + data[(night + 1) * MIB:]


def write_night(lab: Lab, night: int) -> None:
    for volume in VOLUMES:
        client = lab.connect("east", volume)
        for at in range(0, SIZE, MIB):
            part = content(volume, night)[at:at + MIB]
            client.pwrite(part, at) if any(part) else client.trim(MIB, at)
    lab.wait_until_replicated()


def has_night(lab: Lab, night: int, site: str = "east", database: str = "db") -> bool:
    return all(lab.connect(site, volume).pread(SIZE, 0) == content(volume, night)
               for volume in VOLUMES if volume.startswith(database))


def restore(lab: Lab, backup: Path, site: str = "east", **options: object) -> Finished:
    return lab.tidemark("restore-backup", backup, site=site, yes=True, check=False, **options)


def make_like_an_earlier_releases(backup: Path) -> None:
    (backup / "checksums").unlink()
    config = backup / "cluster.toml"
    config.write_text(config.read_text().replace("# This backup has checksums.", ""))


@pytest.fixture
def backup(lab: Lab) -> Path:
    """Of night 1, while the group has night 2. Each database spans both hosts."""
    small_lab(lab, hosts=2, split=True)
    write_night(lab, 1)
    made = back_up(lab)
    write_night(lab, 2)
    return made


def test_a_backup_that_is_not_whole_changes_nothing(lab: Lab, backup: Path) -> None:
    other = back_up(lab, full_every=1)
    resting = back_up(lab)
    client = lab.connect("east", "db001.log")
    assert "--yes" in lab.tidemark("restore-backup", backup, site="east", check=False).stderr

    def refusal(folder: Path, database: str | None = None) -> str:
        refused = restore(lab, folder, database=database)
        assert refused.returncode == 1
        return refused.stderr

    shutil.copy(backup / "db001.log.qcow2", other)
    assert "db001.log.qcow2 is damaged, or is not the file" in refusal(resting)
    (other / "db000.data.qcow2").unlink()
    assert "db000.data.qcow2 is missing" in refusal(other)
    assert "db000.data.qcow2 or a file that it rests on" in refusal(resting)

    make_like_an_earlier_releases(backup)
    cut_short = backup / "db001.data.qcow2"
    for lacking in 4096, SIZE // 2:
        os.truncate(cut_short, cut_short.stat().st_size - lacking)
        assert "db001.data.qcow2 is damaged" in refusal(backup)
    (backup / "cluster.toml").unlink()
    assert "no finished backup" in refusal(backup, database="db000")
    assert has_night(lab, 2) and client.pread(512, 0) == content("db001.log", 2)[:512]


def test_one_database_is_restored_into_a_volume_that_has_grown(lab: Lab, backup: Path) -> None:
    edit(lab, r'(name = "db000.data"\nsize = )"\w+"', r'\1"20MiB"')
    lab.tidemark("reload", site="east", yes=True)
    make_like_an_earlier_releases(backup)
    old_client = lab.connect("east", "db000.data")
    old_client.pwrite(b"later", SIZE)
    other_client = lab.connect("east", "db001.data")

    assert restore(lab, backup, database="db000").returncode == 0
    with pytest.raises(nbd.Error):
        old_client.pwrite(b"stale", 0)
    assert other_client.pread(SIZE, 0) == content("db001.data", 2)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    assert has_night(lab, 1, "west", "db000") and has_night(lab, 2, "west", "db001")
    assert lab.connect("west", "db000.data").pread(4 * MIB, SIZE) == bytes(4 * MIB)


def interrupt(lab: Lab, backup: Path) -> None:
    """The reader of one volume fails, once the other volume of its shard has been sent."""
    tools = lab.scratch / "tools"
    tools.mkdir()
    (tools / "qemu-nbd").write_text('#!/bin/sh\ncase "$*" in *db000.data*) exit 1;; esac\n'
                                    'exec /usr/bin/qemu-nbd "$@"\n')
    (tools / "qemu-nbd").chmod(0o755)
    cut_short = subprocess.run(
        [BIN / "tidemark", "restore-backup", backup, "--config", lab.config, "--site", "east",
         "--yes"], env={"PATH": f"{tools}:/usr/bin"}, capture_output=True, text=True)
    assert cut_short.returncode == 1 and "run this again" in cut_short.stderr, cut_short.stderr


def test_an_interrupted_restore_serves_nothing_until_it_is_run_again(lab: Lab,
                                                                     backup: Path) -> None:
    interrupt(lab, backup)
    lab.kill("east-0")
    lab.start("east-0")
    wait_until(lambda: sum("tidemark restore-backup" in problem
                           for problem in lab.status("east")["problems"]) == 2, "the advice")
    for volume in VOLUMES:
        with pytest.raises((nbd.Error, KeyError, AssertionError)):
            lab.connect("east", volume)
    assert restore(lab, backup).returncode == 0
    assert has_night(lab, 1)


def test_a_promotion_withholds_half_a_backup(lab: Lab, backup: Path) -> None:
    interrupt(lab, backup)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote(check=False)
    refused = lab.tidemark("attach", "db000", site="west", yes=True, check=False)
    assert refused.returncode == 1 and "tidemark restore-backup" in refused.stderr, refused.stderr
    assert restore(lab, backup, "west").returncode == 0
    lab.tidemark("attach", "db000", "db001", site="west", yes=True)
    assert has_night(lab, 1, "west")
