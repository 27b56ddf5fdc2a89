"""A backup is trusted only for what it has."""

import shutil
import subprocess

from harness import BIN, Lab
from recovery.test_backup import back_up
from recovery.test_restore_backup import make_like_an_earlier_releases, restore
from steps import BLOCK, MAIL, await_volume, edit, small_lab, without_database

LATER = b"later".ljust(BLOCK)


def test_a_backup_of_some_databases_lets_no_others_backups_go(lab: Lab) -> None:
    small_lab(lab, hosts=1, databases=2, volume_size="1MiB", no_start=True)
    without_database(lab, r"db\d+")
    edit(lab, r"\[shards\.\w+\]\n",
         r'\g<0>databases = ["db000", "db001"]\nlog_size = "1MiB"\ndata_size = "1MiB"\n')
    lab.start("all")
    lab.wait()
    nightly = back_up(lab)
    assert back_up(lab, database="db000", full_every=1).name.endswith("-incremental")
    assert back_up(lab, database=["db000", "db001"], full_every=1).name.endswith("-full")
    shutil.rmtree(nightly.parent)
    for _ in range(2):
        assert back_up(lab, database="db000", full_every=1).name.endswith("-full")


def test_a_restore_takes_nothing_on_trust_and_leaves_nothing_out(lab: Lab) -> None:
    small_lab(lab, hosts=1, databases=2, volume_size="1MiB")
    lab.connect("east", "db000.data").pwrite(MAIL, 0)
    lab.wait_until_replicated()
    backup, resting = back_up(lab), back_up(lab)
    lab.connect("east", "db000.data").pwrite(LATER, 0)

    whole = shutil.copytree(backup, lab.scratch / "whole")
    make_like_an_earlier_releases(resting)
    assert f"{resting}/checksums is missing" in restore(lab, resting).stderr
    (backup / "checksums").unlink()
    assert f"{backup}/checksums is missing" in restore(lab, backup).stderr
    (backup / "cluster.toml").unlink()
    assert f"{backup}/checksums is missing" in restore(lab, resting).stderr

    # The reload comes while the backup is being checked.
    without_database(lab, "db001")
    tools = lab.scratch / "tools"
    tools.mkdir()
    (tools / "cksum").write_text(
        f'#!/bin/sh\nmkdir {tools}/once 2>/dev/null && '
        f'{BIN}/tidemark reload --config {lab.config} --site east --yes >&2\n'
        'exec /usr/bin/cksum "$@"\n')
    (tools / "cksum").chmod(0o755)
    refused = subprocess.run(
        [BIN / "tidemark", "restore-backup", whole, "--config", lab.config, "--site", "east",
         "--yes"], env={"PATH": f"{tools}:/usr/bin"}, capture_output=True, text=True)
    assert refused.returncode == 1 and "a reload has changed" in refused.stderr, refused.stderr

    assert "db001, which the group lacks" in restore(lab, whole).stderr
    assert await_volume(lab, "east", "db000.data").pread(BLOCK, 0) == LATER
    assert restore(lab, whole, database="db000").returncode == 0
    assert lab.connect("east", "db000.data").pread(BLOCK, 0) == MAIL
