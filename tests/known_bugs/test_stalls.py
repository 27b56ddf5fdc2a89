"""Open bugs that leave no image, or make a command or a write wait, on real processes."""

import os
import statistics
import subprocess
import sys
import time

from drills import write_and_replicate
from expected import shows
from harness import BIN, Lab, run
from test_disks import wait_for_problem
from test_two_images import await_newest_image

MIB = 1 << 20


@shows("S22: `restore` is refused while the standby has under four journals free.")
def test_a_restore_needs_no_room_at_the_standby(lab: Lab) -> None:
    lab.up(volume_size="32MiB", journal_size="64MiB", disk_size="320MiB")
    write_and_replicate(lab, mail := os.urandom(16 * MIB))
    lab.link(bandwidth="4MB/s")
    lab.stop("east-0")
    lab.wipe("east-0")
    lab.start("east-0")
    wait_for_problem(lab, "east", "knows of writes that it lacks")
    run("timeout", 30, BIN / "tidemark", "restore", config=lab.config, site="east", yes=True)
    assert lab.connect("east", "db000.data").pread(len(mail), 0) == mail


@shows("R4j: a standby copy that is rebuilt never regains the whole image.")
def test_a_rebuilt_copy_regains_the_whole_image(lab: Lab) -> None:
    lab.up(volume_size="32MiB", set="replication.mirrors=off")
    write_and_replicate(lab, b"mail")
    lab.kill("east-1")
    await_newest_image(lab)
    lab.wipe("west-1")
    lab.start("west-1")
    time.sleep(20)
    lab.kill("east", "west-0")
    lab.promote(image="whole")


@shows("R4k: `promote --image whole` waits for space, though status says promotable.")
def test_the_whole_image_is_promoted_on_a_full_disk(lab: Lab) -> None:
    lab.up(volume_size="64MiB", journal_size="8MiB", disk_size="512MiB",
           set="replication.mirrors=off")
    old = os.urandom(32 * MIB)
    write_and_replicate(lab, old)
    lab.kill("east-1")
    await_newest_image(lab)
    lab.connect("east", "db000.data").pwrite(os.urandom(len(old)), 0)
    await_newest_image(lab)
    time.sleep(3)
    lab.kill("east")
    lab.fill("west-0", "west-1")
    if lab.status("west")["promotable"]:
        run("timeout", 30, BIN / "tidemark", "promote", config=lab.config, site="west", yes=True,
            image="whole")
        assert lab.connect("west", "db000.data").pread(len(old), 0) == old


@shows("H7: a volume of 16 TiB is accepted into the config, though ext4 cannot hold it.")
def test_a_volume_that_the_file_system_cannot_hold_is_refused(lab: Lab) -> None:
    lab.up(hosts=1, volume_size="32MiB", disks="ext4", disk_size="1GiB")
    with lab.config.open("a") as config:
        config.write('\n[[shards.mbx000.volumes]]\nname = "large"\nsize = "16TiB"\n')
    said = run("timeout", 20, BIN / "tidemark", "reload", config=lab.config, site="east",
               check=False)
    assert "has accepted the config, but" not in said.stderr


@shows("H12: a write of 32 MiB holds the node's other replies for over 2 ms.")
def test_a_large_write_holds_no_other_reply(lab: Lab) -> None:
    lab.up(hosts=1, no_replication=True, journal_size="256MiB")
    reader, longest = lab.connect("east", "db000.log"), []
    write = [sys.executable, "-m", "nbd", "--uri", lab.exports("east")["db000.data"],
             "--command", "h.pwrite(b'mail' * (8 << 20), 0)"]
    for _ in range(9):
        longest.append(0.0)
        with subprocess.Popen(write) as writer:
            while writer.poll() is None:
                began = time.perf_counter()
                reader.pread(512, 0)
                longest[-1] = max(longest[-1], time.perf_counter() - began)
        assert writer.returncode == 0
    assert statistics.median(longest) < 0.002, longest
