"""What is done to a lab while the load runs. Each episode leaves the group whole again."""

import json
import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

from harness import Lab, run, wait_until

from .checker import RECOVERY_POINT_SECONDS
from .client import connect
from .record import LANE_BYTES, now
from .stint import Stint

REPAIRS = {"kill": "start", "stop": "start", "pause": "resume", "isolate": "reconnect",
           "wipe": "start"}
POSTS = ["leader", "follower", "etcd leader", "etcd follower"]


class Saboteur:
    def __init__(self, lab: Lab, stint: Stint, dice: random.Random) -> None:
        self.lab, self.stint, self.dice, self.group = lab, stint, dice, stint.group
        self.source, self.standby = stint.source, stint.standby

    def do(self, verb: str, *names: str) -> None:
        self.stint.note(" ".join([verb, *names]))
        if verb not in REPAIRS.values() and any(name.startswith(self.standby) for name in names):
            self.stint.harm([]).upsets_the_standby = True
        self.lab.command(verb, *names)

    def linger(self, longest: float) -> None:
        time.sleep(self.dice.uniform(0, longest))

    def holder(self, site: str, post: str) -> str:
        if post.startswith("etcd"):
            members = [f"{site}-etcd-{number}" for number in range(3)]
            leader = wait_until(lambda: self._etcd_leader(site, members), "etcd to have a leader")
        else:
            members = self.group.nodes(site)
            leader = wait_until(lambda: self.group.status(site)["leader"], "a leader")
        follower = self.dice.choice([name for name in members if name != leader])
        return leader if post.endswith("leader") else follower

    def settle(self) -> None:
        self.group.await_status(self.source, serving=True)
        wait_until(lambda: "not protected" not in str(self.group.status(self.standby)["problems"]),
                   "every volume to be protected")
        self.group.await_recovery_point(self.standby)
        self.group.await_redundancy(self.source, copies=1)
        self.group.await_redundancy(self.standby, copies=2)
        for harm in self.stint.harms:
            harm.end = min(harm.end, now())

    def strike_one(self) -> None:
        """The recovery point must move while the machine is away."""
        site = self.dice.choice([self.source, self.source, self.standby])
        post = self.dice.choice(POSTS + 2 * POSTS[:2])
        verb = self.dice.choice(list(REPAIRS))
        victim = self.holder(site, post)
        self.stint.harm([victim])
        self.do(verb, victim)
        self.group.await_recovery_point(self.standby, RECOVERY_POINT_SECONDS)
        self.linger(1)
        self.do(REPAIRS[verb], victim)
        if verb == "wipe" and victim in self.stint.volumes_of:
            self._restore(victim)

    def blink_one(self) -> None:
        """It returns while the others may be in the middle of taking over."""
        site = self.dice.choice([self.source, self.source, self.standby])
        victim = self.holder(site, self.dice.choice(POSTS[:2]))
        verb = self.dice.choice(["kill", "pause", "isolate"])
        self.stint.harm([victim])
        for _ in range(3):
            self.do(verb, victim)
            self.linger(1.5)
            self.do(REPAIRS[verb], victim)
            self.linger(0.5)

    def strike_two(self) -> None:
        sites = [self.dice.choice([self.source, self.source, self.standby]) for _ in range(2)]
        blows = {self.holder(site, self.dice.choice(POSTS + 2 * POSTS[:2])):
                 self.dice.choice(["kill", "stop", "pause", "isolate"]) for site in sites}
        self.stint.harm(list(blows), costs_the_image=sites == [self.standby] * 2)
        for victim, verb in blows.items():
            self.do(verb, victim)
            self.linger(self.dice.choice([0, 1]))
        self.linger(3)
        # A node that starts may need the other, so `start` comes last.
        for victim, verb in sorted(blows.items(), key=lambda blow: REPAIRS[blow[1]]):
            self.do(REPAIRS[verb], victim)

    def lose_link(self) -> None:
        self.do("link", "down")
        self.linger(4)
        self.do("link", "up")

    def lose_standby(self) -> None:
        self.stint.harm([], costs_the_image=True)
        self.do("kill", self.standby)
        self.linger(2)
        self.do("start", self.standby)

    def lose_etcd(self) -> None:
        """A node restarts meanwhile, so the new etcd cannot vouch for its disk."""
        site = self.dice.choice([self.source, self.source, self.standby])
        victim = self.dice.choice(self.group.nodes(site))
        self.stint.harm([victim], costs_the_image=site == self.standby)
        self.do("wipe", f"{site}-etcd")
        self.linger(1)
        self.do("kill", victim)
        self.do("start", site)
        self.settle()

    def burst(self) -> None:
        """Several times what the journals hold, against a link that is slow or down."""
        outage = self.dice.random() < 0.5
        if outage:
            self.do("link", "down")
        self.stint.note("burst")
        self.stint.burst_flag.touch()
        time.sleep(1.5)
        self.stint.burst_flag.unlink()
        self.do("link", "up")

    def burst_and_restart(self) -> None:
        self.burst()
        victim = self.holder(self.dice.choice([self.source, self.standby]), "follower")
        self.stint.harm([victim])
        self.do("kill", victim)
        self.linger(1)
        self.do("start", victim)

    def drill(self) -> None:
        """Scribbles on the drill, which no later image may show."""
        if self.dice.random() < 0.5:
            self.burst()
        self.stint.note("drill")
        asked = now()
        exports = self.group.exports(self.standby, "drill", "start")
        self.linger(1)
        self.stint.keep_copy(f"the drill of {asked:.3f}", exports, chosen_at=asked)
        for uri in exports.values():
            connect(uri).pwrite(b"drill" * 20_000, 50_000)
        self.group.order(self.standby, "drill", "stop", yes=True)

    def any_copy(self, site: str) -> tuple[str, Path]:
        """A node, and a volume's file on it."""
        name, shard = self.dice.choice(list(self.group.settings["shards"].items()))
        volume = self.dice.choice(shard["volumes"])["name"]
        files = {node: self.lab.volume_file(node, name, volume) for node in self.group.nodes(site)}
        return self.dice.choice([copy for copy in files.items() if copy[1].exists()])

    def flip_bits(self, site: str) -> None:
        """Where the clients are busy, in one copy. That excuses nothing."""
        node, path = self.any_copy(site)
        self.stint.note(f"rot {path.name} on {node}")
        with open(path, "r+b", buffering=0) as file:
            for offset in self.dice.sample(range(2 * LANE_BYTES), 20):
                byte = os.pread(file.fileno(), 1, offset)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)

    def await_mending(self, site: str) -> None:
        wait_until(lambda: self.group.order(self.source, "verify"), "equal sites")
        self.group.await_status(site, bad_blocks=0)

    def rot(self) -> None:
        site = self.dice.choice([self.source, self.standby])
        self.flip_bits(site)
        self.linger(1)
        self.await_mending(site)

    def detach(self) -> set[str]:
        """Loses a node and its likely neighbour. Gives the volumes that then had to be detached."""
        nodes = sorted(self.group.nodes(self.source))
        first = self.dice.randrange(len(nodes))
        victims = [nodes[first - 1], nodes[first]]
        self.stint.harm(victims)
        self.do("pause", *victims)
        self.do("kill", *victims)
        time.sleep(4)  # For any takeover that is possible.
        said = self.group.order(self.source, "detach", yes=True).stdout.splitlines()[-1]
        self.stint.note(f"detach: {said}")
        self.group.await_recovery_point(self.standby, RECOVERY_POINT_SECONDS)
        return {volume["name"] for name, shard in self.group.settings["shards"].items()
                for volume in shard["volumes"] if name in said}

    def detach_and_return(self) -> None:
        self.detach()
        self.do("start", self.source)

    def change_volumes(self) -> None:
        """Grows a volume that is being written, and adds and removes another."""
        shard = self.dice.choice(list(self.group.settings["shards"]))
        grown = re.sub(r"(?m)(^\s*size = .)(\d+)", lambda size: f"{size[1]}{int(size[2]) + 1}",
                       self.lab.config.read_text(), count=1)
        name = f"spare{self.dice.getrandbits(32)}"
        for more in (f'[[shards.{shard}.volumes]]\nname = "{name}"\nsize = "8MiB"\n', ""):
            self.stint.note("reload")
            self.lab.config.write_text(grown + more)
            self.group.order(self.source, "reload", yes=True)
            self.linger(1)

    def reload_with_a_fault(self) -> None:
        """A node is struck at some point of a reload, which is then run again. No other host's
        request may fail."""
        shard = self.dice.choice(list(self.group.settings["shards"]))
        text = re.sub(r"(?m)(^\s*size = .)(\d+)", lambda size: f"{size[1]}{int(size[2]) + 1}",
                      self.lab.config.read_text())
        period = self.dice.choice(["20ms", "30ms", "50ms"])
        text = re.sub(r"(?m)^\s*cut_period = .*\n", "", text)
        text = text.replace("[replication]\n", f'[replication]\ncut_period = "{period}"\n')
        name = f"spare{self.dice.getrandbits(32)}"
        for more in (f'[[shards.{shard}.volumes]]\nname = "{name}"\nsize = "8MiB"\n', ""):
            site = self.dice.choice([self.source, self.source, self.standby])
            victim = self.holder(site, self.dice.choice(POSTS[:2]))
            verb = self.dice.choice(["kill", "kill", "stop", "pause", "isolate"])
            self.stint.note("reload, with a fault")
            self.lab.config.write_text(text + more)
            with ThreadPoolExecutor() as pool:
                pool.submit(self.group.order, self.source, "reload", yes=True, check=False)
                self.linger(1)
                self.stint.harm([victim]).upsets_the_standby = True  # It reloads too.
                self.do(verb, victim)
                self.linger(2)
                self.do(REPAIRS[verb], victim)
            wait_until(lambda: self.group.order(self.source, "reload", yes=True), "the reload")
            self.settle()

    def episodes(self, count: int) -> None:
        weights: dict[Callable[[], None], int] = {
            self.strike_one: 6, self.blink_one: 2, self.strike_two: 4, self.lose_link: 1,
            self.lose_standby: 1, self.burst: 1, self.burst_and_restart: 2, self.drill: 2,
            self.change_volumes: 1, self.rot: 3}
        if len(self.stint.volumes_of) > 4:
            weights[self.detach_and_return] = 2
        self.settle()
        for episode in self.dice.choices(list(weights), list(weights.values()), k=count):
            episode()
            self.settle()

    def _restore(self, node: str) -> None:
        """Without --yes, since a takeover has saved every write."""
        wait_until(lambda: any("old or empty" in line for line in
                               self.group.status(self.source)["problems"]), f"{node} to refuse")
        self.stint.note("restore")
        self.group.order(self.source, "restore")

    def _etcd_leader(self, site: str, members: list[str]) -> str:
        tls = self.lab.dir / "tls"
        urls = [f"https://{address}" for address in self.group.settings["sites"][site]["etcd"]]
        answers = json.loads(run("etcdctl", "endpoint", "status", endpoints=",".join(urls),
                                 cacert=tls / "ca.crt", cert=tls / "operator.crt",
                                 key=tls / "operator.key", write_out="json").stdout)
        return next((members[urls.index(answer["Endpoint"])] for answer in answers
                     if answer["Status"].get("leader") == answer["Status"]["header"]["member_id"]),
                    "")
