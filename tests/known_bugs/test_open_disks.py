"""Open bugs of disks that go back, or are slow at large jobs."""

import os
import random
import time
from pathlib import Path

import nbd

from engines import Machine
from expected import may_show, promise, shows
from harness import Lab, run, wait_until
from steps import BLOCK, MAIL, MIB, comes_true, edit, longest_write, small_lab

GIB = 1 << 30


def drain(volume: nbd.NBD, most: int = 0) -> None:
    while volume.aio_in_flight() > most:
        volume.poll(-1)


def scatter(volume: nbd.NBD, blocks: list[int]) -> None:
    for block in blocks:
        volume.aio_pwrite(os.urandom(BLOCK), block * BLOCK, completion=lambda _: 1)
        drain(volume, 32)
    drain(volume)


@shows("K10: an unmirrored host on a disk snapshot serves without writes that nobody heard of.")
def test_an_old_disk_is_noticed_after_an_outage_of_etcd_and_the_link(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    volume = lab.connect("east", "db000.data")
    lab.isolate_source()
    lab.stop("east-etcd")
    lab.snapshot("east-0")
    for _ in range(5):
        volume.pwrite(MAIL, 0)
        time.sleep(1)
    lab.roll_back("east-0")
    lab.link("up")
    lab.start("east")
    if comes_true(lambda: lab.status("east")["serving"], 60):
        with promise():
            assert lab.connect("east", "db000.data").pread(BLOCK, 0) == MAIL


@may_show("N34: a trim on a device that cannot zero stops the shard's writes.")
def test_a_trim_of_a_plain_device_stops_no_other_volume(lab: Lab) -> None:
    small_lab(lab, hosts=1, volume_size="1GiB", no_start=True)
    image, rate = lab.scratch / "device", lab.scratch / "rate"
    run("truncate", "--size=1G", image)
    with Machine(lab) as host:
        host.run("mkdir", "/srv/fuse")
        host.spawn("device", "nbdfuse", "-P", "/srv/pid", "/srv/fuse/nbd", "--command", "nbdkit",
                   "-s", "--filter=nozero", "--filter=rate", "split", image, f"rate-file={rate}")
        wait_until(host.path("/srv/pid").exists, "the device")
        loop = host.run("losetup", "-f", "--show", "--direct-io=on", "/srv/fuse/nbd").stdout.strip()
        try:
            edit(lab, 'name = "db000.data"', rf'\g<0>\npaths = {{ east-0 = "{loop}" }}')
            lab.start("all")
            lab.wait()
            wait_until(lambda: lab.status("east")["scrub_age_seconds"] is not None, "sums", 100)
            rate.write_text("200M")
            time.sleep(3)
            trimmed, other = (lab.connect("east", f"db000.{kind}") for kind in ("data", "log"))
            trimmed.aio_trim(GIB // 2, 0)
            end = time.monotonic() + 20
            longest = longest_write(other, os.urandom(MIB // 8), lambda: time.monotonic() < end)
        finally:
            rate.write_text("0")
            lab.kill("east-0")
            run("losetup", "--detach", Path(loop))
    with promise():
        assert longest < 5


@may_show("N44: after a large trim and a kill, a few MB stall the recovery point.")
def test_a_large_trim_and_a_kill_leave_a_small_backlog(lab: Lab) -> None:
    small_lab(lab, volume_size="15TiB", journal_size=None, set="storage.spool_size=1MiB")
    volume, choose = lab.connect("east", "db000.data"), random.Random(1)
    lab.link("down")
    scatter(volume, choose.sample(range(volume.get_size() // BLOCK), 1000))
    time.sleep(6)
    for offset in range(0, volume.get_size(), GIB):
        volume.aio_trim(GIB, offset, completion=lambda _: 1)
        drain(volume, 64)
    scatter(volume, choose.sample(range(volume.get_size() // BLOCK), 1000))
    time.sleep(1.5)
    lab.kill("east-0")
    lab.start("east-0")
    lab.link("up")
    with promise():
        lab.wait_until_replicated(timeout=30)
