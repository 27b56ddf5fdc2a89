"""Open bugs that leave no image, or make a command or a write wait, on real processes."""

import os
import statistics
import subprocess
import sys
import time

from drills import write_and_replicate
from expected import shows
from harness import BIN, Lab, run, wait_until
from test_two_images import await_newest_image

MIB = 1 << 20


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


@shows("S20: nothing commits while the standby's etcd has no majority.")
def test_commits_go_on_without_a_majority_of_the_standbys_etcd(lab: Lab) -> None:
    lab.up(hosts=3)
    lab.pause("west-etcd-0", "west-etcd-1")
    lab.connect("east", "db000.data").pwrite(b"mail", 0)
    lab.wait_until_replicated(timeout=30)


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


@shows("S25: the room that a standby holds for the whole image keeps a returned host out.")
def test_a_returned_host_catches_up_on_a_nearly_full_standby(lab: Lab) -> None:
    lab.up(databases=2, volume_size="32MiB", journal_size="8MiB", disk_size="256MiB",
           set="replication.mirrors=off")
    write_and_replicate(lab, os.urandom(32 * MIB))
    time.sleep(1)
    lab.kill("east-1")
    wait_until(lambda: lab.status("west")["left_behind"], "east-1 to be left behind")
    for volume in "db000.data", "db000.log":
        lab.connect("east", volume).pwrite(os.urandom(32 * MIB), 0)
        time.sleep(4)
    lab.link("down")
    lab.start("east-1")
    lab.wait_for_status("east", serving=True)
    lab.connect("east", "db001.data").pwrite(os.urandom(32 * MIB), 0)
    lab.link("up")
    lab.wait_until_replicated(timeout=35)


@shows("R4k: once two images have filled the disk, the whole one cannot be promoted.")
def test_the_whole_image_is_promoted_on_a_disk_that_it_filled(lab: Lab) -> None:
    """It depends on how far the applier has got."""
    def overwrite() -> None:
        volume = lab.connect("east", "db000.data")
        for offset in range(0, 128 * MIB, 16 * MIB):
            volume.pwrite(os.urandom(16 * MIB), offset)
    lab.up(databases=2, volume_size="128MiB", journal_size="8MiB", disk_size="330MiB", rtt="2ms",
           set="replication.mirrors=off")
    overwrite()
    lab.wait_until_replicated()
    time.sleep(2)
    lab.kill("east-1")
    wait_until(lambda: lab.status("west")["left_behind"], "east-1 to be left behind")
    overwrite()
    time.sleep(10)
    lab.kill("east")
    time.sleep(2)
    print("promotable:", lab.status("west")["promotable"])
    run("timeout", 35, BIN / "tidemark", "promote", config=lab.config, site="west", yes=True,
        image="whole")
