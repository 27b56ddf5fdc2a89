"""One site's time as the source: the load on it, the record of that load, and the verdict."""

import math
import multiprocessing
import random
from collections import Counter, defaultdict
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import unquote, urlsplit

from .checker import Copy, Harm, Verdict
from .client import Client
from .group import Group, read_image
from .record import LANE_BYTES, Lane, load_histories, load_reports, now

CHAINS = 6
WATCHERS = 2


class Stint(ExitStack):
    """The load runs until `close`, or the end of a `with`."""

    def __init__(self, group: Group, source: str, folder: Path, dice: random.Random) -> None:
        super().__init__()
        self.group, self.source, self.standby = group, source, group.other(source)
        self.folder = folder
        self.burst_flag = folder / "burst"
        self.harms: list[Harm] = []
        self.copies: list[Copy] = []
        self.detached: set[str] = set()  # Volumes whose databases a copy must withhold.
        self.fenced_at = math.inf  # When `promote` returned.
        self._dice = dice
        self.epoch = group.status(source)["epoch"]
        self._exports = group.exports(source)
        self.volumes_of: dict[str, set[str]] = defaultdict(set)
        for volume, uri in self._exports.items():
            self.volumes_of[self.host(uri)].add(volume)
        self.lanes: list[Lane] = []
        self._jobs = self._deal_lanes()
        self._base = read_image(self._exports, self.lanes)
        folder.mkdir(parents=True)

    def __enter__(self) -> "Stint":
        for number, (job, *lanes) in enumerate(self._jobs):
            client = Client(self._exports, self.folder / f"{number}.client",
                            self._dice.getrandbits(64), self.burst_flag)
            process = multiprocessing.Process(target=job, args=(client, *lanes), daemon=True)
            process.start()
            self.callback(self._end_client, process)
        for site in (self.source, self.standby):
            watcher = self.group.watch(site, self.folder / f"{site}.status")
            self.callback(watcher.wait)
            self.callback(watcher.kill)
        return self

    def note(self, text: str) -> None:
        with open(self.folder / "events", "a") as events:
            print(f"{now():.3f} {text}", file=events)

    def harm(self, nodes: list[str], costs_the_image: bool = False) -> Harm:
        volumes = {volume for node in nodes for volume in self.volumes_of.get(node, ())}
        self.harms.append(Harm(now(), volumes=volumes, costs_the_image=costs_the_image,
                               stalls=costs_the_image, nodes=set(nodes)))
        return self.harms[-1]

    def keep_copy(self, name: str, exports: dict[str, str], chosen_at: float = math.inf,
                  is_whole: bool = False) -> None:
        withheld = self._exports.keys() - exports.keys()
        databases = {volume.split(".")[0] for volume in self.detached}
        assert withheld == {volume for volume in self._exports
                            if volume.split(".")[0] in databases}, f"{name} lacks {withheld}"
        image = read_image(exports, [lane for lane in self.lanes if lane.volume in exports])
        self.copies.append(Copy(name, image, chosen_at, is_whole))
        (self.folder / f"{len(self.copies)}.image").write_bytes(b"".join(image.values()))

    def keep_newest_copy(self, exports: dict[str, str], left_behind: set[str]) -> None:
        """Each database that was left behind is a copy by itself, no older than the whole image."""
        stale = {name.removesuffix("@stale"): uri for name, uri in exports.items()
                 if name.endswith("@stale")}
        assert {volume.split(".")[0] for volume in stale} == left_behind, f"{stale} are withheld"
        for database in sorted(left_behind):
            lanes = [lane for lane in self.lanes if lane.volume.split(".")[0] == database]
            self.copies.append(Copy(f"withheld {database}", read_image(stale, lanes), math.inf))
        self.detached = set(stale)
        self.keep_copy("the newest image", exports)
        self.copies[-1].is_newest = True

    def judge(self) -> Verdict:
        """Fails on any breach. Call it once the load has ended."""
        self.histories = load_histories(self.folder)
        self.reports = load_reports(self.folder, self.epoch)
        verdict = Verdict(self._base, self.histories, self.reports, self.copies, self.harms)
        verdict.check_fence(self.fenced_at)
        assert not verdict.breaches, "\n".join(verdict.breaches)
        writes = sum(write.answered < math.inf
                     for history in self.histories.values() for write in history.writes)
        reads = sum(len(history.reads) for history in self.histories.values())
        assert writes and reads and self.reports and self.copies, "there was nothing to check"
        self.note(f"{writes} writes, {reads} reads, {len(self.reports)} reports and "
                  f"{len(self.copies)} images are right")
        return verdict

    def host(self, uri: str) -> str:
        """The node's name if the config has the URI's socket or address, and otherwise that."""
        for name, node in self.group.settings["nodes"].items():
            if unquote(uri).endswith(f"socket={node.get('nbd_socket')}"):
                return name
            machine = node["address"].rpartition(":")[0]
            address = node.get("nbd_address", "").replace("0.0.0.0", machine)
            if address and urlsplit(uri).netloc == address:
                return name
        return urlsplit(uri).netloc or urlsplit(uri).query

    def _deal_lanes(self) -> list[tuple[Any, ...]]:
        """Every host has a writer of its own, which no other host's failure can hold up."""
        used: Counter[str] = Counter()

        def lane_on(host: str) -> Lane:
            volume = min(sorted(self.volumes_of[host]), key=used.__getitem__)
            self.lanes.append(Lane(volume, used[volume] * LANE_BYTES))
            used[volume] += 1
            return self.lanes[-1]

        def several(count: int) -> list[str]:
            return self._dice.sample(hosts, min(count, len(hosts)))

        hosts = sorted(self.volumes_of)
        chains = [[lane_on(host)] for host in hosts]
        chains += [[lane_on(host) for host in several(2 + number % 2)] for number in range(CHAINS)]
        jobs: list[tuple[Any, ...]] = [(Client.write_chain, chain) for chain in chains]
        return jobs + [(Client.watch_and_write, chain[0], lane_on(several(1)[0]))
                       for chain in chains[-WATCHERS:]]

    @staticmethod
    def _end_client(process: multiprocessing.Process) -> None:
        was_running = process.is_alive()
        process.kill()
        process.join()
        assert was_running, "a client ended by itself"
