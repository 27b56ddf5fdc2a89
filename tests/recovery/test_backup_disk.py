"""Backups to a disk that reports a failed write only when the kernel writes its cache back."""

import json
import os
import random
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

import pytest

from drills import write_and_replicate
from engines import Machine
from harness import BIN, Lab, run, wait_until
from harness.programs import Finished, words
from recovery.test_backup import BACKUP, BLOCK, VOLUME

MIB = 1 << 20
BACKUPS = "/srv/disk/backups"


@contextmanager
def backup_host(lab: Lab, image: Path, bad_sectors: list[int]) -> Iterator[Machine]:
    faults = [{"event": "none", "iotype": "write", "errno": 5, "sector": at} for at in bad_sectors]
    file = {"driver": "file", "filename": str(image)}
    faulty = {"driver": "blkdebug", "inject-error": faults, "image": file}
    disk = {"driver": "raw", "file": faulty if faults else file}
    with Machine(lab) as host:
        host.run("mkdir", "/srv/fuse")
        host.spawn("disk", "nbdfuse", "-C", 1, "-P", "/srv/pid", "/srv/fuse/nbd",
                   "--socket-activation", "qemu-nbd", "json:" + json.dumps(disk))
        wait_until(host.path("/srv/pid").exists, "the disk")
        loop = host.run("losetup", "--find", "--show", "--direct-io=on", "/srv/fuse/nbd").stdout
        try:
            host.run("mount", "--mkdir", loop.strip(), "/srv/disk")
        finally:
            host.run("losetup", "--detach", loop.strip())  # Takes effect once it is unmounted.
        try:
            yield host
        finally:
            host.run("umount", "/srv/disk")


def back_up(lab: Lab, host: Machine, check: bool = True) -> Finished:
    return host.run(*words("env", f"PATH={BIN}:{os.environ['PATH']}", BACKUP, config=lab.config,
                           site="west", to=BACKUPS, jobs=1), check=check)


def sectors_in_free_space(image: Path) -> list[int]:
    """One in every 2 MiB, so that a large file meets some, wherever it is put."""
    blocks = range(MIB // BLOCK + 77, image.stat().st_size // BLOCK, 2 * MIB // BLOCK)
    return [block * BLOCK // 512 for block in blocks
            if "not in use" in run("debugfs", "-R", f"testb {block}", image).stdout]


@pytest.mark.parametrize("kind", ["full", "incremental"])
def test_a_backup_whose_disk_fails_a_write_fails_and_the_next_is_whole(lab: Lab, kind: str) -> None:
    lab.up(hosts=1, databases=1, volume_size="32MiB")
    image = lab.scratch / "disk"
    run("mkfs.ext4", "-q", "-b", BLOCK, image, "48M")
    if kind == "incremental":
        with backup_host(lab, image, []) as host:
            back_up(lab, host)
    write_and_replicate(lab, random.Random(1).randbytes(16 * MIB))

    with backup_host(lab, image, sectors_in_free_space(image)) as host:
        failed = back_up(lab, host, check=False)
        assert failed.returncode == 1 and f"{VOLUME}.qcow2" in failed.stderr, failed.stderr
        assert len(list(host.path(BACKUPS).iterdir())) == (kind == "incremental")
    with backup_host(lab, image, []) as host:
        folder = back_up(lab, host).stdout.strip()
        assert folder.endswith(kind)
        host.run("qemu-img", "compare", "-F", "raw", f"{folder}/{VOLUME}.qcow2",
                 lab.exports("east")[VOLUME])
