#!/usr/bin/python3
"""Pauses machines for 4 s each, and gives the peaks of the other site's lag. Needs root.

    experiments/lag/silent.py BIN ETCD_HEARTBEAT_MS ETCD_ELECTION_MS [node|leader|etcd|both]...
    experiments/lag/silent.py BIN HEARTBEAT_MS ELECTION_MS [host|leading-host]... [--set=S]
"""
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def measure(folder: str, scratch: Path, words: tuple[str, ...]) -> None:
    victims = [word for word in words if not word.startswith("--")]
    site, other = ("east", "west") if "host" in victims[0] else ("west", "east")
    config, record = f"--config={scratch}/lab/cluster.toml", f"--record={scratch}/record"

    def run(program: str, *words: str) -> str:
        return subprocess.check_output([f"{folder}/{program}", *words], text=True)

    def lab(*words: str) -> None:
        run("tidemark-lab", *words, f"--dir={scratch}/lab")

    def members_of(victim: str) -> list[str]:
        status = json.loads(run("tidemark", "status", config, f"--site={site}", "--json",
                                "--local", "--details"))
        busiest = max((sum(shard["is_connected"] for shard in node["shards"]), name)
                      for name, node in status["nodes"].items() if name != status["leader"])
        etcd = max((int(term), log.stem) for log in scratch.glob("lab/logs/west-etcd-*.log")
                   for term in re.findall(r"became leader at term (\d+)", log.read_text()))
        return {"node": [busiest[1]], "leader": [status["leader"]], "etcd": [etcd[1]],
                "both": [status["leader"], etcd[1]], "host": [busiest[1]],
                "leading-host": [status["leader"]]}[victim]
    try:
        lab("up", "--hosts=6", "--standby-nodes=3", "--split", "--volume-size=64MiB",
            *(word for word in words if word not in victims))
        load = subprocess.Popen([f"{folder}/tidemark-lab", "load", config, record, "--site=east",
                                 "--mix=peak", "--rate=3000", f"--watch-lag={other}",
                                 f"--duration={3 + 9 * len(victims)}s"], stdout=subprocess.DEVNULL)
        time.sleep(3)
        began = []
        for victim in victims:
            members = members_of(victim)
            began.append(time.clock_gettime_ns(time.CLOCK_BOOTTIME))
            for verb in "pause", "resume":
                lab(verb, *members)
                time.sleep(4.2)
        load.wait()
        lags = json.loads(next(scratch.glob("record/*.manifest")).read_text())["lag_samples"]
        for victim, at in zip(victims, began):
            peak = max(one["lag_ns"] for one in lags if 0 < one["asked_at_boot_ns"] - at < 8e9)
            print(victim, round(peak / 1e6), end="; ")
        lab("kill", "east")
        run("tidemark", "promote", config, "--site=west", "--yes")
        print(run("tidemark-lab", "check", config, record, "--site=west")[:6])
    finally:
        lab("down")


def main(folder: str, heartbeat: str, election: str, *victims: str) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        wrapper = Path(scratch, "etcd")
        wrapper.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --log-level=info '
                           f"--heartbeat-interval={heartbeat} --election-timeout={election}\n")
        wrapper.chmod(0o755)
        os.environ["PATH"] = f"{scratch}:{os.environ['PATH']}"
        measure(folder, Path(scratch), victims)


main(*sys.argv[1:])
