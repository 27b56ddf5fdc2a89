"""One machine's part in one run of the peak, from empty disks to a checked image.

Usage, on every machine at once: peak.py GROUP WORK RESULTS HOST OPERATOR SECONDS [unchecked]

GROUP is a folder of `tidemark init --data-dir /WORK`, with an `nbd_address` for each node. HOST is
this machine, and OPERATOR one more at the standby's site. tidemark and tidemark-lab must share a
folder on the PATH, and etcd be on it. table.py reads the RESULTS of all machines.

PEAK_RATE, PEAK_SEED and PEAK_OPTIONS change the load. Leave a burst unchecked: the check's own
records cross the link, and keep the backlog from draining.
"""
import json
import lzma
import os
import re
import shutil
import socket
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

HERE = Path(__file__).parent
CLOCK_PORT, FILES_PORT = 7501, 7600
WARM_UP = 5

group, work, results = (Path(word).resolve() for word in sys.argv[1:4])
host, operator, seconds = sys.argv[4], sys.argv[5], int(sys.argv[6])
is_checked = len(sys.argv) == 7
text = (group / "cluster.toml").read_text().replace("/WORK", str(work / "data"))
hosts = {name: node["address"].split(":")[0] for name, node in tomllib.loads(text)["nodes"].items()}
sources, standbys = ([f"{site}-{index}" for index in range(len(hosts))
                      if f"{site}-{index}" in hosts] for site in ("east", "west"))
me = next((name for name in hosts if hosts[name] == host), "")
config = work / "operator/cluster.toml"
shared = work / "shared"  # The other machines fetch records and findings from here.
children: list[subprocess.Popen[bytes]] = []


def raw_clock() -> float:
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


def spawn(output: Path, *words: object, **more: Any) -> subprocess.Popen[bytes]:
    children.append(subprocess.Popen(list(map(str, words)), stdout=output.open("a"),
                                     stderr=(results / "errors.log").open("a"), **more))
    return children[-1]


def fetch(machine: str, path: str) -> bytes:
    """Waits until that machine has the file."""
    for _ in range(4 * (seconds + 100)):
        try:
            return bytes(urllib.request.urlopen(f"http://{machine}:{FILES_PORT}/{path}").read())
        except OSError:
            time.sleep(0.25)
    sys.exit(f"{machine} has no {path}")


def publish(name: str, content: object) -> None:
    (shared / "next").write_text(json.dumps(content))
    (shared / "next").rename(shared / name)


class Files(SimpleHTTPRequestHandler):
    def log_message(self, *_: Any) -> None:
        pass


def tell_the_time() -> None:
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind((host, CLOCK_PORT))
    while True:
        question, asker = listener.recvfrom(64)
        listener.sendto(question + f" {raw_clock()}".encode(), asker)


def clock_offset() -> tuple[float, float, float]:
    """The quickest round trip to the operator, when that was, and what to add to get its clock."""
    asker = socket.socket(type=socket.SOCK_DGRAM)
    asker.connect((operator, CLOCK_PORT))
    asker.settimeout(1)
    exchanges = []
    for _ in range(25):
        asker.send(str(raw_clock()).encode())
        try:
            sent, there = map(float, asker.recv(128).split())
        except TimeoutError:
            continue
        trip = raw_clock() - sent
        exchanges.append((trip, sent, there - sent - trip / 2))
        time.sleep(0.01)
    return min(exchanges)


def start_node() -> subprocess.Popen[bytes]:
    bundle = work / "bundle"
    shutil.copytree(group / "hosts" / host, bundle)
    (bundle / "cluster.toml").write_text(text)
    subprocess.run(["chmod", "-R", "go-rwx", bundle], check=True)
    if (bundle / "etcd.env").exists():
        settings = (bundle / "etcd.env").read_text().replace("/WORK", str(work / "data"))
        children.append(subprocess.Popen(
            ["etcd"], cwd=bundle, stderr=(work / "etcd.log").open("w"),
            env=os.environ | dict(re.findall(r'(?m)^(\w+)="(.*)"$', settings))))
    children.append(subprocess.Popen(
        ["tidemark", "node", "--config", bundle / "cluster.toml", "--name", me],
        stderr=(results / "node.log").open("w"),
        env=os.environ | {"TIDEMARK_STAGES": str(work / "stages")}))
    return children[-1]


def status(site: str) -> dict[str, Any]:
    words = ["tidemark", "status", "--config", str(config), "--site", site, "--json", "--local"]
    return dict(json.loads(subprocess.run(words, capture_output=True).stdout or "{}"))


def operate() -> None:
    threading.Thread(target=tell_the_time, daemon=True).start()
    began = time.time()
    while time.time() < began + 90 and not (status("east").get("mirrored_shards") == len(sources)
                                            and status("west").get("promotable")):
        time.sleep(1)
    start = time.time() + 3
    if "TIDEMARK_TRIAL" in os.environ:  # Each variant then has two whole surges.
        start += -(start + WARM_UP + 1) % 10
    publish("start", start)
    time.sleep(start + WARM_UP - time.time())
    times = {"began": raw_clock(), "unix": time.time(), "seconds": seconds,
             "boot": time.clock_gettime(time.CLOCK_BOOTTIME),
             "trial": os.environ.get("TIDEMARK_TRIAL", "-")}
    (results / "run.json").write_text(json.dumps(times))
    watch = spawn(work / "surveys", "tidemark", "status", "--config", config, "--site", "west",
                  "--json", "--details", "--local", "--watch", "--interval", "50ms")
    time.sleep(seconds)
    watch.terminate()
    (results / "east.json").write_text(json.dumps(status("east")))
    spawn(results / "cuts.json", sys.executable, HERE / "sample_cuts.py",
          stdin=(work / "surveys").open()).wait()
    for name in sources:
        fetch(hosts[name], "loaded")
    if is_checked:
        spawn(results / "promote.log", "tidemark", "promote", "--config", config, "--site", "west",
              "--yes").wait()
        publish("promoted", True)
        for name in standbys:
            fetch(hosts[name], "checked")
            (work / name).write_bytes(fetch(hosts[name], "findings"))
        verdict = spawn(results / "check.log", "tidemark-lab", "check", "--record", gather(),
                        "--merge", *(work / name for name in standbys)).wait()
        print("the check exited with", verdict, (results / "check.log").read_text()[-600:])
    publish("over", True)
    time.sleep(2)


def gather() -> Path:
    def copy(name: str) -> None:
        for file in json.loads(fetch(hosts[name], "loaded")):
            (work / "record" / file).write_bytes(fetch(hosts[name], f"record/{file}"))
    (work / "record").mkdir()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(copy, sources))
    return work / "record"


def load(start: float) -> subprocess.Popen[bytes]:
    part = sources.index(me)
    audit = ["--watch-lag", "west"] * (part == len(sources) - 2)
    rate = os.environ.get("PEAK_RATE", 2500 * len(sources))
    time.sleep(max(0, start - time.time()))
    return spawn(results / "load.json", "tidemark-lab", "load", "--config", config, "--site",
                 "east", "--json", "--record", shared / "record", "--mix", "peak", "--threads", 1,
                 "--seed", os.environ.get("PEAK_SEED", 11), "--part", f"{part}/{len(sources)}",
                 *audit, *os.environ.get("PEAK_OPTIONS", "").split(),
                 "--phase", f"1000:{WARM_UP}s", "--phase", f"{rate}:{seconds}s")


def take_part() -> None:
    node = start_node()
    start = json.loads(fetch(operator, "start"))
    offsets = [clock_offset()]
    loading = load(start) if me in sources else None
    time.sleep(max(0, start + WARM_UP - time.time()))
    site = sources if loading else standbys
    spawn(results / "time.json", sys.executable, HERE / "sample_time.py", seconds, host,
          hosts[site[(site.index(me) + 1) % len(site)]], work).wait()
    if loading:
        loading.wait()
    offsets.append(clock_offset())
    (results / "clock.json").write_text(json.dumps({"node": me, "offsets": offsets}))
    if loading:
        publish("loaded", os.listdir(shared / "record"))
    if is_checked and not loading:
        record = gather()
        fetch(operator, "promoted")
        spawn(results / "check.log", "tidemark-lab", "check", "--record", record, "--config",
              config, "--site", "west", "--part", f"{standbys.index(me)}/{len(standbys)}",
              "--save-findings", shared / "findings").wait()
        publish("checked", True)
    fetch(operator, "over")
    node.kill()
    if (work / "stages").exists():
        (results / "stages.xz").write_bytes(lzma.compress((work / "stages").read_bytes(), preset=2))


def main() -> None:
    for folder in (results, shared, work / "data"):
        folder.mkdir(parents=True)
    shutil.copytree(group / "operator", config.parent)
    config.write_text(text)
    subprocess.run(["chmod", "-R", "go-rwx", work], check=True)
    files = ThreadingHTTPServer((host, FILES_PORT), partial(Files, directory=str(shared)))
    threading.Thread(target=files.serve_forever, daemon=True).start()
    try:
        take_part() if me else operate()
    finally:
        for child in children:
            child.kill()
            child.wait()
        shutil.rmtree(work)


main()
