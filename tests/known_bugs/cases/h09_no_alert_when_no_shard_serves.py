# H9: no alert fires while neither site takes writes.
# Takes about 70 s.
"""A switchover is stopped with Ctrl-C, and leaves no shard of either site taking writes.

That needs an operator, so one of the shipped alert rules must notice, unless the writes go on.
"""
import json
import re
import signal
import socket
import subprocess
import time
import urllib.parse
import urllib.request
from pathlib import Path

from rig import BIN, FAULT, Lab, finish, give_up, until

ADDRESS = re.compile(r'(?m)^address = "([\d.]+):\d+"')


class WatchedLab(Lab):
    def lab(self, verb: str, *words: str) -> str:
        said = super().lab(verb, *words)
        if verb == "up":
            self.config.write_text(
                ADDRESS.sub(r'\g<0>\nhttp_address = "\1:7403"', self.config.read_text()))
        return said


def query(expression: str) -> list[dict]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url = f"http://{listen}/api/v1/query?query={urllib.parse.quote(expression)}"
    try:
        with opener.open(url) as answer:
            return list(json.load(answer)["data"]["result"])
    except OSError:
        return []


def interrupts(source: str, standby: str) -> bool:
    """If Ctrl-C comes too late, the switchover is finished."""
    command = subprocess.Popen(
        [BIN / "tidemark", "switchover", "--config", lab.config, "--site", standby],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while command.poll() is None and lab.status(source)["serving"]:
        pass
    command.send_signal(signal.SIGINT)
    command.wait()
    time.sleep(1)
    if lab.status(standby)["role"] != "source":
        return True
    lab.tidemark("switchover", standby)
    lab.settle(source)
    return False


with WatchedLab("--rtt", "300ms") as lab:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        listen = f"127.0.0.1:{probe.getsockname()[1]}"
    targets = [f"{host}:7403" for host in ADDRESS.findall(lab.config.read_text())]
    (lab.scratch / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
        "rule_files": [str(Path.cwd() / "monitoring/alerts.yml")],
        "scrape_configs": [{"job_name": "tidemark", "static_configs": [{"targets": targets}]}]}))
    prometheus = subprocess.Popen(
        ["prometheus", "--config.file", lab.scratch / "prometheus.yml", "--web.listen-address",
         listen, "--storage.tsdb.path", lab.scratch / "series"], stderr=subprocess.DEVNULL)
    try:
        if not until(lambda: len(query("up == 1")) == len(targets), 40):
            give_up("Prometheus does not scrape every node")
        lab.settle()
        tries = [("east", "west"), ("west", "east")] * 3
        if FAULT and not any(interrupts(*sites) for sites in tries):
            give_up("Ctrl-C came too late six times")
        time.sleep(45)
        is_down = not any(lab.status(site)["serving"] for site in ("east", "west"))
        # The first is about surviving another failure, and comes and goes on a busy machine.
        alerts = query('ALERTS{alertname!~"TidemarkExposed|TidemarkLongHolds"}')
    finally:
        prometheus.terminate()
        prometheus.wait()
finish(not is_down or bool(alerts),
       f"{'no' if is_down else 'a'} site takes writes; {len(alerts)} alerts are pending or firing")
