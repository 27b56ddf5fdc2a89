"""A node checks for itself before it overwrites what may be the only copy."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from harness import Lab, wait_until
from disks.test_disks import status_once_etcd_is_heard, wait_for_problem
from disks.test_folders import SIZE, adopt
from hosts.test_snapshots import LATER, NEW, read, revert_the_source
from hosts.test_takeover import east_shards


def test_a_reload_does_not_let_a_standby_adopt_a_file_that_holds_data(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    file, mail = lab.scratch / "archive.raw", os.urandom(SIZE)
    file.write_bytes(mail)
    adopt(lab, "mbx000", "archive", "west-0", file)
    refused = lab.tidemark("reload", site="east", yes=True, check=False)
    assert refused.returncode != 0 and "holds data" in refused.stderr
    lab.wait_until_replicated()
    assert file.read_bytes() == mail

    (lab.dir / "data/west-0/overwrite-archive").touch()
    lab.tidemark("reload", site="east")
    wait_until(lambda: file.read_bytes() == bytes(SIZE), "the source's blank volume to cross")


def test_a_reload_refuses_an_adopted_file_that_its_file_system_cannot_hold(lab):
    lab.up(hosts=1, volume_size="32MiB", disks="ext4", disk_size="1GiB")
    files = {node: lab.dir / "data" / node / "large.raw" for node in ("east-0", "west-0", "west-1")}
    for file in files.values():
        file.touch()
    paths = ", ".join(f'{node} = "{file}"' for node, file in files.items())
    with lab.config.open("a") as config:
        config.write('\n[[shards.mbx000.volumes]]\nname = "large"\nsize = "16TiB"\n'
                     f"paths = {{ {paths} }}\n")
    refused = lab.tidemark("reload", site="east", check=False)
    assert refused.returncode != 0 and "cannot hold a file" in refused.stderr
    assert not list(lab.dir.glob("data/*/*.size-probe"))


def test_a_new_group_serves_and_protects_all_but_a_volume_that_ext4_cannot_hold(lab):
    lab.up(hosts=1, volume_size="32MiB", disks="ext4", disk_size="1GiB", no_start=True)
    with lab.config.open("a") as config:
        config.write('\n[[shards.mbx000.volumes]]\nname = "large"\nsize = "16TiB"\n')
    lab.start("all")
    status = lab.wait_for_status("east", unserved_databases=["large"])
    assert "cannot hold a file as large as volume large" in str(status["problems"])
    lab.connect("east", "db000.log").pwrite(b"mail", 0)
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    assert lab.connect("west", "db000.log").pread(4, 0) == b"mail"


def test_a_standby_that_was_away_does_not_overwrite_a_new_volumes_file(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    file, mail = lab.scratch / "archive.raw", os.urandom(SIZE)
    lab.wait_until_replicated()
    file.write_bytes(mail)
    adopt(lab, "mbx000", "archive", "west-0", file)
    lab.stop("west-0")
    lab.tidemark("reload", site="east", yes=True, check=False)
    lab.start("west-0")
    wait_for_problem(lab, "east", "holds data")
    assert file.read_bytes() == mail and status_once_etcd_is_heard(lab, "west")["promotable"]


def test_a_second_copy_that_refuses_a_file_says_why(lab):
    lab.up(hosts=1, volume_size="16MiB")
    file, mail = lab.scratch / "archive.raw", os.urandom(SIZE)
    file.write_bytes(mail)
    lab.wait_until_replicated()
    lab.stop("west-1")
    adopt(lab, "mbx000", "archive", "west-1", file)
    lab.tidemark("reload", site="east")
    lab.start("west-1")
    wait_for_problem(lab, "west", "holds data")
    assert file.read_bytes() == mail


def test_a_standby_on_an_empty_folder_leaves_its_adopted_image_alone(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    file, folder = lab.scratch / "archive.raw", lab.dir / "data/west-0"
    file.write_bytes(bytes(SIZE))
    adopt(lab, "mbx000", "archive", "west-0", file)
    lab.tidemark("reload", site="east")
    client = lab.connect("east", "archive")
    client.pwrite(NEW, 0)
    wait_until(lambda: file.read_bytes().startswith(NEW), "the write to be applied")
    lab.wipe("west-0")
    client.pwrite(LATER, 0)
    lab.start("west-0")
    wait_for_problem(lab, "west", str(folder / "overwrite-archive"))
    assert file.read_bytes().startswith(NEW)

    lab.stop("west-0")
    (folder / "overwrite-archive").touch()
    lab.start("west-0")
    wait_until(lambda: file.read_bytes().startswith(LATER), "the new copy")
    assert not (folder / "overwrite-archive").exists()


def test_a_restore_leaves_an_adopted_volume_that_the_standby_lacks(lab):
    lab.up(hosts=1, volume_size="16MiB")
    file, mail = lab.scratch / "archive.raw", os.urandom(SIZE)
    file.write_bytes(mail)
    lab.connect("east", "db000.log").pwrite(NEW, 0)
    lab.wait_until_replicated()
    adopt(lab, "mbx000", "archive", "east-0", file)
    lab.link("up", bandwidth="500kB/s")
    lab.tidemark("reload", site="east")
    copied = lab.volume_file("west-0", "mbx000", "archive")
    wait_until(lambda: copied.stat().st_blocks > 0, "a part to cross")
    lab.wipe("east-0")
    lab.link("up", bandwidth="300MB/s")
    lab.start("east-0")
    wait_for_problem(lab, "east", "old or empty")

    said = lab.tidemark("restore", site="east", yes=True).stdout
    assert read(lab, "east") == NEW and file.read_bytes() == mail
    assert "keep what their own files hold" in said
    lab.tidemark("attach", "archive", site="east", yes=True)
    assert lab.connect("east", "archive").pread(SIZE, 0) == mail
    wait_until(lambda: copied.read_bytes() == mail, "the standby to get the rest")


def test_a_refused_start_on_an_old_folder_leaves_an_adopted_volume_as_it_is(lab):
    lab.up(hosts=1, volume_size="16MiB", journal_size="4MiB")
    file, mail = lab.scratch / "archive.raw", os.urandom(SIZE)
    file.touch()
    adopt(lab, "mbx000", "archive", "east-0", file)
    lab.tidemark("reload", site="east")
    lab.connect("east", "archive").pwrite(os.urandom(SIZE), 0)
    lab.wait_until_replicated()
    lab.stop("east-0")
    lab.snapshot("east-0")
    lab.start("east-0")
    lab.wait_for_status("east", serving=True)
    lab.connect("east", "db000.log").pwrite(NEW, 0)  # By this the standby knows the old folder.
    lab.wait_until_replicated()
    lab.isolate_source()
    lab.connect("east", "archive").pwrite(mail, 0)
    wait_until(lambda: file.read_bytes() == mail, "the mail to reach its file")
    lab.stop("east-0")

    lab.link("up")
    lab.roll_back("east-0")
    lab.start("east-0")
    wait_for_problem(lab, "east", "old or empty")
    time.sleep(8)  # The scrub sees the difference at once, and mending would follow.
    assert file.read_bytes() == mail


def differing_blocks(file: Path, mail: bytes) -> set[int]:
    held = file.read_bytes()
    return {at for at in range(0, SIZE, 4096) if held[at:at + 4096] != mail[at:at + 4096]}


def put_back_a_folder_with_an_old_journal(lab: Lab, with_etcd: bool = False,
                                          is_behind_standby: bool = True) -> tuple[Path, bytes]:
    """Gives the adopted file, and the mail that only it holds."""
    old = ["east-0", *["east-etcd"] * with_etcd]
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB", journal_size="4MiB")
    file, mail = lab.scratch / "archive.raw", os.urandom(SIZE)
    file.touch()
    adopt(lab, "mbx000", "archive", "east-0", file)
    lab.tidemark("reload", site="east")
    lab.connect("east", "archive").pwrite(os.urandom(SIZE // 2), 0)
    lab.wait_until_replicated()
    client, older = lab.connect("east", "archive"), os.urandom(4608)
    if not is_behind_standby:
        lab.isolate_source()
    pid = lab.members()["east-0"]["pid"]
    client.pwrite(older, 0)
    with file.open("rb") as opened:  # The next checkpoint comes 2 s later.
        wait_until(lambda: os.pread(opened.fileno(), len(older), 0) == older, "it to be applied")
    os.kill(pid, signal.SIGSTOP)
    lab.snapshot(*old)
    lab.resume("east-0")
    if is_behind_standby:
        lab.connect("east", "db000.log").pwrite(NEW, 0)
        lab.wait_until_replicated()
        lab.isolate_source()
    client.pwrite(mail, 0)
    for _ in range(8):  # These push the mail out of the journal.
        lab.connect("east", "db000.data").pwrite(os.urandom(1 << 20), 0)
    lab.stop("east-0")
    assert file.read_bytes() == mail
    lab.roll_back(*old)
    return file, mail


def start_on_a_folder_with_an_old_journal(lab: Lab, is_fenced: bool) -> tuple[Path, bytes]:
    file, mail = put_back_a_folder_with_an_old_journal(lab)
    if is_fenced:
        lab.promote()
    lab.link("up")
    lab.start("east-0")
    lab.wait_for_status("east", epoch=2 if is_fenced else 1)
    wait_for_problem(lab, "east", "old or empty")
    return file, mail


@pytest.mark.parametrize("is_fenced", [False, True])
def test_an_old_folders_journal_is_not_replayed_into_an_adopted_volume(lab, is_fenced):
    file, mail = start_on_a_folder_with_an_old_journal(lab, is_fenced)
    if is_fenced:
        refused = lab.tidemark("salvage", site="east", out=lab.scratch, check=False)
        assert refused.returncode == 1 and "old or empty" in refused.stderr
    time.sleep(3)  # Time in which it could do harm.
    lab.stop("east-0")
    assert not differing_blocks(file, mail)


@pytest.mark.parametrize("command", ["restore", "rejoin"])
def test_what_an_old_folder_does_not_know_of_an_adopted_volume_is_set_aside(lab, command):
    file, mail = start_on_a_folder_with_an_old_journal(lab, command == "rejoin")
    if command == "restore":
        lab.tidemark("restore", site="east", yes=True)
    else:
        lab.tidemark("rejoin", site="east", yes=True)
    image = lab.connect("east" if command == "restore" else "west", "archive").pread(SIZE, 0)
    wait_until(lambda: file.read_bytes().startswith(image[:SIZE // 2]), "the other site's data")
    lab.stop("east-0")
    kept = lab.dir / "data/east-0/shards/mbx000/salvage/archive.newer"
    assert not differing_blocks(file, mail) & differing_blocks(kept, mail)


def roll_back_a_standbys_folder(lab: Lab) -> tuple[Path, bytes]:
    """Leaves the node stopped. Gives its adopted file, and the mail that its folder predates."""
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB", journal_size="4MiB")
    file, mail, older = lab.scratch / "archive.raw", os.urandom(SIZE), os.urandom(4608)
    file.touch()
    adopt(lab, "mbx000", "archive", "west-0", file)
    lab.tidemark("reload", site="east")
    lab.wait_for_status("west", unprotected_volumes=[])
    client = lab.connect("east", "archive")
    client.pwrite(older, 0)
    with file.open("rb") as opened:  # The next checkpoint comes 2 s later.
        wait_until(lambda: os.pread(opened.fileno(), len(older), 0) == older, "it to be applied")
    lab.snapshot("west-0")
    client.pwrite(mail, 0)
    wait_until(lambda: file.read_bytes() == mail, "the mail to be applied")
    lab.stop("west-0")
    shutil.copytree(lab.dir / "data/west-0", lab.scratch / "right")
    lab.roll_back("west-0")
    return file, mail


@pytest.mark.parametrize("is_etcd_down", [False, True])
def test_a_standbys_old_folder_leaves_the_only_image_of_an_adopted_volume_alone(lab, is_etcd_down):
    file, mail = roll_back_a_standbys_folder(lab)
    lab.kill("east", *["west-etcd"] * is_etcd_down)
    lab.start("west-0")
    time.sleep(5)  # Time in which it could do harm.
    lab.stop("west-0")
    assert not differing_blocks(file, mail)

    shutil.rmtree(lab.dir / "data/west-0")
    (lab.scratch / "right").rename(lab.dir / "data/west-0")
    lab.start("west")
    lab.wait_for_status("west", promotable=True)
    lab.promote()
    assert lab.connect("west", "archive").pread(SIZE, 0) == mail


def test_a_standbys_old_folder_catches_up_beside_an_adopted_volume(lab):
    _, mail = roll_back_a_standbys_folder(lab)
    lab.start("west-0")
    lab.wait_until_replicated()
    lab.promote()
    assert lab.connect("west", "archive").pread(SIZE, 0) == mail


@pytest.mark.parametrize("is_behind_standby", [False, True])
def test_an_old_folder_at_a_fenced_site_waits_for_etcd(lab, is_behind_standby):
    """The promoted site can tell in etcd's place only if its image is ahead of the folder."""
    file, mail = put_back_a_folder_with_an_old_journal(lab, is_behind_standby=is_behind_standby)
    lab.promote()
    lab.kill("east-etcd")
    lab.link("up")
    lab.start("east-0")
    lab.wait_for_status("east", epoch=2)
    time.sleep(5)  # Time in which it could do harm.
    assert not differing_blocks(file, mail)
    wait_for_problem(lab, "east", "old or empty" if is_behind_standby else "only etcd can tell")
    lab.start("east-etcd")
    wait_for_problem(lab, "east", "old or empty")
    assert not differing_blocks(file, mail)


def test_an_old_folder_that_nobody_can_judge_sets_aside_what_its_journal_overwrites(lab):
    file, mail = put_back_a_folder_with_an_old_journal(lab, with_etcd=True)
    lab.start("east")
    lab.confirm("east")
    wait_until(lambda: differing_blocks(file, mail), "the replay")
    lab.stop("east-0")
    kept = lab.dir / "data/east-0/shards/mbx000/salvage/archive.newer"
    assert not differing_blocks(file, mail) & differing_blocks(kept, mail)


def test_a_restore_sets_aside_what_only_the_old_disk_had(lab):
    revert_the_source(lab, "down")
    lab.confirm("east")
    lab.wait_for_status("east", serving=True)
    lab.connect("east", "db000.log").pwrite(LATER, 4096)
    lab.link("up")
    wait_until(lambda: [shard["phase"] for shard in east_shards(lab)].count("STOPPED") == 2,
               "the old disks to stop")
    lab.tidemark("restore", site="east", yes=True)
    assert lab.connect("east", "db000.log").pread(512, 4096) == bytes(512)
    [kept] = lab.dir.glob("data/east-0/shards/mbx000/salvage/lost-disk-*/db000.log.changes")
    assert kept.read_bytes()[4096:4608] == LATER
