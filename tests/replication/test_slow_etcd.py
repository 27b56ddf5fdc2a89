"""The standby's etcd is on disks that a backlog keeps busy."""

import os
import re
import shutil
import time

from harness import BIN, run, wait_until


def timers_of_init(lab):
    folder = lab.scratch / "init"
    run(BIN / "tidemark", "init", dir=folder, group="mail", source_hosts="127.0.1.1",
        source_etcd="127.0.1.1", standby_hosts="127.0.2.1", standby_etcd="127.0.2.1",
        databases="db000", log_size="4MiB", data_size="4MiB")
    text = (folder / "hosts/127.0.2.1/etcd.env").read_text()
    settings = dict(re.findall(r'(?m)^ETCD_(\w+)="(.*)"$', text))
    return settings["HEARTBEAT_INTERVAL"], settings["ELECTION_TIMEOUT"]


def start_on_slow_disks(lab, monkeypatch, timers, sync):
    heartbeat, election = timers
    wrapper = lab.scratch / "etcd"  # Later flags overrule the lab's own.
    wrapper.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" '
                       f"--heartbeat-interval={heartbeat} --election-timeout={election}\n")
    wrapper.chmod(0o755)
    monkeypatch.setenv("PATH", f"{lab.scratch}:{os.environ['PATH']}")
    lab.up()
    lab.start_load(rate=100, duration="10min")
    for name, member in lab.members().items():
        if name.startswith("west-etcd"):
            lab.spawn(f"strace-{name}", "strace", "--follow-forks", f"--output={os.devnull}",
                      "--trace=fdatasync", f"--inject=fdatasync:delay_exit={sync}",
                      f"--attach={member['pid']}")
            wait_until(lambda: "attached" in lab.log(f"strace-{name}"), "strace to attach")


def test_commits_go_on_with_the_timers_of_init(lab, monkeypatch):
    start_on_slow_disks(lab, monkeypatch, timers_of_init(lab), "350ms")
    for _ in range(10):
        time.sleep(2)
        status = lab.status("west")
        assert (status["lag_seconds"] or 0) < 10, status
    lab.wait_until_replicated()


def test_status_names_an_etcd_that_cannot_keep_a_leader(lab, monkeypatch):
    start_on_slow_disks(lab, monkeypatch, (20, 200), "1s")

    def is_named():
        problems = lab.status("west")["problems"]
        assert any("its election timeout" in problem for problem in problems), problems
        return True
    wait_until(is_named, "status to name the cause")
