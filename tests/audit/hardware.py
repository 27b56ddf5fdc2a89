"""Faults of the machines themselves. The lab needs `--disks`."""

from typing import Callable

from harness.programs import words

from .checker import RECOVERY_POINT_SECONDS
from .faults import POSTS, Saboteur

SICKNESSES = {"hung": {"disk": "hung"}, "slow": {"disk": "400ms"}, "starved": {"cpu": "1%"},
              "distant": {"network": "20ms"}}


class Wrecker(Saboteur):
    def any_node(self) -> str:
        site = self.dice.choice([self.source, self.standby])
        return self.holder(site, self.dice.choice(POSTS[:2]))

    def make_sick(self, node: str, sickness: str) -> None:
        self.do("slow", node, *words(**SICKNESSES[sickness]))

    def cut_one(self) -> None:
        victim = self.any_node()
        self.stint.harm([victim])
        self.do("power-cut", victim)
        if self.dice.random() < 0.5:
            self.group.await_recovery_point(self.standby, RECOVERY_POINT_SECONDS)
        self.do("start", victim)

    def cut_sites(self) -> None:
        """Perhaps in a backlog, so that only the source's own disks have its writes."""
        source, standby = self.source, self.standby
        sites = self.dice.choice([[source], [source], [standby], [source, standby]])
        if self.dice.random() < 0.5:
            self.burst()
            self.do("link", "down")
            self.linger(1)
        self.stint.harm([node for site in sites for node in self.group.nodes(site)],
                        costs_the_image=standby in sites)
        self.do("power-cut", *sites)
        self.do("link", "up")
        self.do("start", *sites)

    def sicken(self) -> None:
        """The recovery point must move. Only a starved node may fail requests."""
        victim, sickness = self.any_node(), self.dice.choice(list(SICKNESSES))
        if sickness == "starved":
            self.stint.harm([victim])
        self.make_sick(victim, sickness)
        for _ in range(2):
            self.linger(2)
            self.group.await_recovery_point(self.standby, RECOVERY_POINT_SECONDS)
        if self.dice.random() < 0.3:
            self.stint.harm([victim])
            self.do("power-cut", victim)
        self.do("slow", victim)
        self.do("start", victim)

    def swap(self) -> None:
        site = self.dice.choice([self.source, self.standby])
        self.swap_in(site)
        self.await_mending(site)

    def swap_in(self, site: str) -> None:
        """One copy's file goes back, is emptied, or is deleted. Only a restart excuses anything."""
        node, path = self.any_copy(site)
        manner = self.dice.choice(["older", "older with its checksums", "empty", "deleted"])
        halt = self.dice.choice([None, None, "stop", "power-cut"])
        old, sums = path.read_bytes(), path.parents[1] / "checksums"
        old_sums = {file: file.read_bytes() for file in sums.glob("[0-9]*")}
        self.linger(4)
        if halt:
            self.stint.harm([node])
            self.do(halt, node)
        self.stint.note(f"swap {path.name} on {node}: {manner}")
        if manner == "deleted":
            path.unlink()
        else:
            path.write_bytes(b"" if manner == "empty" else old)
        if manner == "older with its checksums":
            for file, content in old_sums.items():
                file.write_bytes(content)
        self.do("start", node)
        self.linger(2)

    def overrun_a_copy(self) -> None:
        """A backlog meets a slow disk, so it is staged, and the power fails while that drains."""
        victim = self.dice.choice(self.group.nodes(self.standby))
        self.do("slow", victim, "--disk=20ms")
        for _ in range(2):
            self.burst()
            self.linger(3)
        lost = self.dice.choice([victim, self.standby])
        self.stint.harm([], costs_the_image=lost == self.standby)
        self.do("power-cut", lost)
        self.do("start", lost)
        self.settle()

    def episodes(self, count: int) -> None:
        kinds: list[Callable[[], None]] = [self.cut_one, self.cut_sites, self.sicken, self.swap]
        for episode in self.dice.choices(kinds, [2, 2, 3, 3], k=count):
            episode()
            self.settle()
