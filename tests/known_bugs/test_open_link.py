"""Open bugs of the link's cap, and of backlogs."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from expected import may_show, promise
from harness import Lab
from steps import MIB, small_lab

STEP = MIB // 16


@may_show("N75: under a cap, a large write and then a small one stop the recovery point.")
def test_a_quiet_shard_ships_under_a_cap(lab: Lab) -> None:
    lab.up(hosts=3, databases=3, bandwidth_cap="5MB/s")
    busy, quiet = (lab.connect("east", f"db00{number}.data") for number in (0, 1))
    began, is_over = time.monotonic(), threading.Event()

    def write_steadily() -> None:
        written = 0
        while not is_over.wait(max(0, began + written / 4e6 - time.monotonic())):
            busy.pwrite(os.urandom(STEP // 2), written % busy.get_size())
            written += STEP // 2
    with ThreadPoolExecutor() as pool:
        writes = pool.submit(write_steadily)
        try:
            time.sleep(2)
            quiet.pwrite(os.urandom(MIB), MIB)
            time.sleep(0.5)
            quiet.pwrite(os.urandom(512), 0)
            time.sleep(33)
            lag = lab.status("west")["lag_seconds"]
        finally:
            is_over.set()
    writes.result()
    with promise():
        assert lag is not None and lag <= 30


@may_show("N76: with 14 shards on a host, 4 MiB of backlog a shard ends the mirrors.")
def test_a_host_with_many_shards_stays_mirrored(lab: Lab) -> None:
    lab.up(hosts=3, shards_per_host=14, volume_size="16MiB", journal_size="64MiB",
           set="replication.target_copies=1")
    volumes = [lab.connect("east", f"db{number:03}.data") for number in range(42)]
    lab.link("down")
    for step in range(62):
        for volume in volumes:
            volume.pwrite(os.urandom(STEP), step * STEP)
    time.sleep(5)
    mirrored = lab.status("east")["mirrored_shards"]
    with promise():
        assert mirrored == len(volumes)


@may_show("N77: a dead host's backlog crosses the link at many times the cap.")
def test_a_dead_hosts_backlog_keeps_to_the_cap(lab: Lab) -> None:
    small_lab(lab, volume_size="128MiB", journal_size="128MiB", bandwidth_cap="2MB/s")
    volume, devices = lab.connect("east", "db001.data"), Path(
        f"/proc/{lab.members()['west-0']['pid']}/net/dev")

    def received() -> int:
        return int(devices.read_text().split("wan:")[1].split()[0])
    for step in range(2000):
        volume.pwrite(os.urandom(STEP), step * STEP)
        time.sleep(0.001)
    began, before = time.monotonic(), received()
    lab.kill("east-1")
    time.sleep(12)
    with promise():
        assert (received() - before) / (time.monotonic() - began) < 3e6
