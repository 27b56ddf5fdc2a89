"""Open bugs of tidemark-backup."""

import os
import time
from datetime import datetime, timezone
from pathlib import Path

from expected import may_show, promise, shows
from harness import BIN, Lab, run, wait_until
from harness.programs import words
from steps import MAIL, MIB, comes_true, edit, small_lab, start_with_port
from test_backup import BACKUP, back_up, try_backup


@shows("N22: a backup of a stalled standby gets today's date, and exits with 0.")
def test_a_stale_backup_is_not_dated_today(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.isolate_source()
    lab.connect("east", "db000.data").pwrite(MAIL, 0)
    answered = time.time()
    time.sleep(32)
    done = try_backup(lab)
    if done.returncode == 0:
        dated = datetime.strptime(Path(done.stdout).name[:15], "%Y%m%dT%H%M%S")
        with promise():
            assert dated.replace(tzinfo=timezone.utc).timestamp() < answered + 30


@shows("N41: a chain of about 115 backups cannot be opened.")
def test_a_long_chain_of_backups_can_be_extended(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, volume_size="1MiB", rtt="1ms", no_start=True)
    edit(lab, r'\[\[shards.\w+.volumes\]\]\nname = "db000.log"\nsize = ".*"\n', "")
    lab.start("all")
    lab.wait()
    back_up(lab)
    with promise():
        for _ in range(120):
            back_up(lab, full_every=168)


@may_show("N41: a backup hangs for ever when its standby host goes silent.")
def test_a_backup_ends_when_its_standby_host_crashes(lab: Lab) -> None:
    small_lab(lab, hosts=1, volume_size="256MiB", journal_size="64MiB", no_start=True)
    host = start_with_port(lab, "nbd_address", 10809)["west-0"]
    volume = lab.connect("east", "db000.data")
    for at in range(0, 192 * MIB, 8 * MIB):
        volume.pwrite(os.urandom(8 * MIB), at)
    lab.wait_until_replicated()
    in_west = ["nsenter", f"--target={lab.members()['west-1']['pid']}", "--net"]
    backup = lab.spawn("backup", *words(
        "unshare", "--pid", "--kill-child", "env", f"PATH={BIN}:{os.environ['PATH']}", BACKUP,
        config=lab.config, site="west", to=lab.scratch / "backups"))
    wait_until(lambda: list(lab.scratch.glob("backups/*/db000.data.qcow2")), "the backup to begin")
    # A host that crashes says no goodbye, and boots with no memory of its connections.
    lab.pause("west-0")
    time.sleep(1)
    run(*in_west, "nft", f"""add table ip crash
        add chain ip crash out {{ type filter hook output priority 0; }}
        add rule ip crash out ip saddr {host} tcp sport 10809 drop""")
    run(*in_west, "ss", "--kill", "src", host, check=False)
    lab.kill("west-0")
    time.sleep(2)
    run(*in_west, "nft", "delete table ip crash")
    lab.start("west-0")
    with promise():
        assert comes_true(lambda: backup.poll() is not None, 60)
