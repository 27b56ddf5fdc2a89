#!/usr/bin/python3 -B
"""The highest lag while one machine is sick or away, under load. Needs root and `make`.

Each row has a lab of its own. It ends with one image again, a failover and a check of every byte.
"""

import argparse
import json
import signal
import sys
import time
from pathlib import Path
from typing import Callable, NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))
from harness import Lab, wait_until  # noqa: E402


class Scene:
    def __init__(self, lab: Lab, hosts: int, seconds: float) -> None:
        self.lab, self.hosts, self.seconds = lab, hosts, seconds
        self.leader = lab.status("east")["leader"]
        self.follower = self.after(self.leader, 2)
        self.struck: set[str] = set()
        self.left_behind: set[str] = set()
        self.was_unpromotable = False
        self.notes: list[str] = []

    def after(self, node: str, steps: int) -> str:
        return f"east-{(int(node.removeprefix('east-')) + steps) % self.hosts}"

    def do(self, verb: str, node: str, **options: object) -> None:
        self.struck.add(node)
        self.lab.command(verb, node, check=True, **options)

    def watch(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            status = self.lab.status("west")
            self.left_behind |= set(status["left_behind"])
            self.was_unpromotable |= not status["promotable"]
            time.sleep(0.5)

    def endure(self, verb: str, cure: str, node: str, **options: object) -> None:
        self.do(verb, node, **options)
        self.watch(self.seconds)
        self.do(cure, node)

    def note_the_standby(self) -> None:
        status = self.lab.status("west")
        pids = [one["pid"] for name, one in self.lab.members().items()
                if name.startswith("west-") and "etcd" not in name]
        memory = sum(int(line.split()[1]) for pid in pids
                     for line in Path(f"/proc/{pid}/status").read_text().splitlines()
                     if line.startswith("RssAnon"))
        self.notes.append(f"whole lag {status['lag_seconds']:.0f} s, kept "
                          f"{status['kept_bytes'] / 1e6:.0f} MB, memory {memory / 1e3:.0f} MB, "
                          f"room for {status['whole_image_seconds_left'] or 0:.0f} s")


def starved_standby_dies(scene: Scene) -> None:
    scene.do("slow", "west-0", cpu="1%")
    scene.watch(scene.seconds / 2)
    scene.do("kill", "west-0")
    scene.watch(scene.seconds / 2)
    scene.do("slow", "west-0")
    scene.do("start", "west-0")


def standby_returns_in_an_outage(scene: Scene) -> None:
    scene.do("kill", "west-0")
    scene.watch(2)
    scene.lab.link("down")
    scene.do("start", "west-0")
    scene.watch(6)
    scene.endure("kill", "start", "west-1")
    scene.lab.link("up")


def host_dies_in_an_outage(scene: Scene) -> None:
    scene.lab.link("down")
    scene.watch(scene.seconds)
    scene.do("kill", scene.follower)
    scene.lab.link("up")
    began = time.monotonic()
    scene.lab.wait_until_replicated()
    scene.notes.append(f"the whole image went on {time.monotonic() - began:.1f} s after the link")
    scene.do("start", scene.follower)


def host_dies_after_its_neighbour(scene: Scene) -> None:
    scene.do("kill", scene.after(scene.follower, 1))
    scene.do("start", scene.after(scene.follower, 1))
    scene.endure("kill", "start", scene.follower)


def two_hosts_die(scene: Scene) -> None:
    scene.note_the_standby()
    for node in (scene.follower, scene.leader):
        scene.do("kill", node)
        for _ in range(2):
            scene.watch(max(scene.seconds / 4, 4))
            scene.note_the_standby()
    scene.do("start", scene.follower)
    scene.do("start", scene.leader)


def slow_network(scene: Scene, node: str) -> None:
    scene.do("slow", node, network="5ms")
    scene.watch(max(scene.seconds, 22))
    scene.do("slow", node)


class Row(NamedTuple):
    target: str
    play: Callable[[Scene], None]
    mirrors: str = "on"
    has_devices: bool = False


ROWS = {
    "standby-disk-slow": Row("1", lambda s: s.endure("slow", "slow", "west-0", disk="400ms"),
                             has_devices=True),
    "standby-disk-hung": Row("1", lambda s: s.endure("slow", "slow", "west-0", disk="hung"),
                             has_devices=True),
    "standby-disk-full": Row("1", lambda s: s.endure("fill", "free", "west-0"), has_devices=True),
    "standby-starved": Row("1", starved_standby_dies),
    "standby-returns": Row("promotable", standby_returns_in_an_outage),
    "source-disk-slow": Row("1", lambda s: s.endure("slow", "slow", s.follower, disk="400ms"),
                            has_devices=True),
    "source-disk-hung": Row("1", lambda s: s.endure("slow", "slow", s.follower, disk="hung"),
                            has_devices=True),
    "source-starved": Row("2", lambda s: s.endure("slow", "slow", s.follower, cpu="1%")),
    "leader-starved": Row("2", lambda s: s.endure("slow", "slow", s.leader, cpu="1%")),
    "source-dies": Row("1", lambda s: s.endure("kill", "start", s.follower)),
    "leader-dies": Row("1", lambda s: s.endure("kill", "start", s.leader)),
    "source-silent": Row("1", lambda s: s.endure("pause", "resume", s.follower)),
    "leader-silent": Row("1", lambda s: s.endure("pause", "resume", s.leader)),
    "dies-in-outage": Row("goes on", host_dies_in_an_outage),
    "dies-after-neighbour": Row("goes on", host_dies_after_its_neighbour),
    "unmirrored-die": Row("newest 6", two_hosts_die, "off"),
    "source-network": Row("newest 6, whole 16", lambda s: slow_network(s, s.follower), "auto"),
    "leader-network": Row("newest 6, whole 16", lambda s: slow_network(s, s.leader), "auto"),
}


def measure(lab: Lab, row: Row, options: argparse.Namespace) -> str:
    disks = {"disks": "ext4", "disk_size": options.disk_size} if row.has_devices else {}
    lab.up(hosts=options.hosts, standby_nodes=options.standby_nodes, split=True,
           volume_size=options.volume_size, set=f"replication.mirrors={row.mirrors}", **disks)
    load = lab.start_load(rate=options.rate, mix="peak", duration="2h", watch_lag="west", json=True)
    time.sleep(options.warm_up)
    if row.mirrors == "on":
        lab.wait_for_status("east", mirrored_shards=options.hosts)
    scene = Scene(lab, options.hosts, options.seconds)
    row.play(scene)
    lab.wait_for_status("west", timeout=300, left_behind=[], state="streaming")
    load.send_signal(signal.SIGINT)
    load.wait()
    report = json.loads(lab.log("load").splitlines()[-1])
    wait_until(lambda: lab.status("east")["serving"], "the source to serve")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    lab.check(expect_all=True)
    elsewhere = [one for host, one in report["by_host"].items() if host not in scene.struck]
    return "; ".join([
        f"whole {report['lag']['west']['max_seconds']:.2f} s",
        f"newest {report['newest_lag']['west']['max_seconds']:.2f} s "
        f"(p50 {report['newest_lag']['west']['p50_seconds']:.2f})",
        f"longest write elsewhere {1000 * max(one['max_seconds'] for one in elsewhere):.0f} ms",
        f"{report['errors']} errors", f"{len(scene.left_behind)} databases left behind",
        *["NOT always promotable"] * scene.was_unpromotable, *scene.notes])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"of: {', '.join(ROWS)}")
    parser.add_argument("--hosts", type=int, default=6)
    parser.add_argument("--standby-nodes", type=int, default=3)
    parser.add_argument("--rate", type=int, default=15000, help="writes a second, on all hosts")
    parser.add_argument("--seconds", type=float, default=8, help="how long a fault lasts")
    parser.add_argument("--warm-up", type=float, default=2, help="seconds of load before it")
    parser.add_argument("--volume-size", default="64MiB")
    parser.add_argument("--disk-size", default="3GiB")
    options = parser.parse_args()
    if unknown := set(options.rows) - set(ROWS):
        parser.error(f"there is no row {unknown.pop()}")
    failures = 0
    for name in options.rows or ROWS:
        lab = Lab()
        try:
            said = measure(lab, ROWS[name], options)
        except AssertionError as error:
            failures += 1
            said = f"FAILED: {error}\n{lab.log_ends()}"
        finally:
            lab.close()
        print(f"{name} (target: {ROWS[name].target}): {said}", flush=True)
    return 1 if failures else 0


sys.exit(main())
