#!/usr/bin/python3
"""Times `tidemark map` against qemu-nbd, and a promotion up to the first IMAP login, in qemu.

Run it as root: PYTHONPATH=tests experiments/map/measure.py
"""

import json
import shutil
import time
from contextlib import closing
from pathlib import Path
from tempfile import mkdtemp

from deployment import Deployment
from guest import Guest
from harness import Lab
from mail_host import MailHost

RUNS = 3
LOADS = {"write and fsync, depth 1": "--rw=randwrite --fsync=1",
         "write, depth 16": "--rw=randwrite --ioengine=libaio --iodepth=16",
         "read, depth 1": "--rw=randread"}
WAYS = {"map": "/dev/tidemark/db000.data", "qemu-nbd": "/dev/nbd9"}


def new_guest() -> closing[Guest]:
    return closing(Guest(Path(mkdtemp(prefix="tidemark-"))))


def compare_with_qemu_nbd() -> list[str]:
    with closing(Deployment()) as group, new_guest() as guest:
        group.init(source_hosts="127.0.0.1", standby_hosts="127.0.0.2", databases="db000",
                   data_dir="/var/lib/tidemark")
        group.add_setting("replication", "enabled = false")
        shutil.copytree(group.dir / "hosts" / "127.0.0.1", guest.files / "etc/tidemark")
        guest.add_file("/var/lib/tidemark/east-0/never-replicated", "")
        guest.enable("tidemark@east-0.service")
        guest.enable("tidemark-map.service")
        guest.boot()
        guest.wait_for("systemctl is-active tidemark-database@db000.target")
        guest.run("qemu-nbd --connect /dev/nbd9 --image-opts driver=nbd,server.type=unix,"
                  "server.path=/var/lib/tidemark/east-0/nbd.sock,export=db000.data,"
                  "reconnect-delay=120 &>/dev/null")
        lines = []
        for load, options in LOADS.items():
            rates: dict[str, list[int]] = {way: [] for way in WAYS}
            for way in list(WAYS) * RUNS:
                job = json.loads(guest.run(
                    f"fio --name=x --filename={WAYS[way]} --direct=1 --bs=4k {options} --time_based"
                    " --runtime=3 --output-format=json | tr -d ' \\n'"))["jobs"][0]
                rates[way].append(round(job["read"]["iops"] + job["write"]["iops"]))
            lines.append(f"{load}, a second: {rates}")
        return lines


def time_a_failover() -> str:
    with closing(Lab()) as lab, new_guest() as guest:
        host = MailHost(lab, guest)
        host.await_mail_on("east-0")
        host.deliver("first")
        lab.wait_until_replicated()
        lab.kill("east")
        # The guest stands for both hosts, so what ran for the dead one has to go.
        guest.run(f"""systemctl stop map-east-0
            tidemark unmap --config {lab.config} --name east-0 --yes
            systemctl stop tidemark-database@db000.target mail-volumes@db000""")
        began = time.monotonic()
        lab.promote("west")
        promoted = time.monotonic() - began
        host.await_mail_on("west-0")
        logged_in = time.monotonic() - began
        assert host.subjects() == ["first"]
        return f"promote returns after {promoted:.2f} s, and a login works after {logged_in:.2f} s"


if __name__ == "__main__":
    print(*compare_with_qemu_nbd(), *(time_a_failover() for _ in range(RUNS)), sep="\n")
