"""A plugin of pytest's that lets many labs share a machine. See journal/decisions/ci.md."""

import os
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any, Iterator

import pytest
from xdist.scheduler import LoadScheduling
from xdist.workermanage import WorkerController

from .memory_disk import memory_disk
from .needs import NEEDS
from .steal import StealWatch

OWN_CORES = 4
DURATIONS = Path(__file__).with_name("durations.txt")
SECONDS, GUEST_SECONDS = 25, 180  # For a test that is not recorded.
STEAL_WATCH = StealWatch(float(os.environ.get("STEAL_PATIENCE", 0)))


def function_of(test: str) -> str:
    return test.split("[")[0]


def read_durations() -> dict[str, int]:
    return {test: int(seconds)
            for seconds, test in map(str.split, DURATIONS.read_text().splitlines())}


class Recorder:
    """Rewrites the durations of the tests that ran."""

    def __init__(self) -> None:
        self._seconds: dict[str, float] = defaultdict(float)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self) -> None:
        shortest_first = sorted(self._seconds.items(), key=lambda entry: entry[1])
        durations = read_durations() | {function_of(test): round(seconds)
                                        for test, seconds in shortest_first}
        DURATIONS.write_text("".join(f"{durations[test]} {test}\n" for test in sorted(durations)))


class OneAtATime(LoadScheduling):
    """xdist deals long runs of tests, which would give one worker all the longest."""

    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection: list[str] = next(iter(self.node2collection.values()))
            self.pending[:] = range(len(self.collection))
            for node in [*self.nodes, *reversed(self.nodes)]:
                self._send_tests(node, 1)
        for node in self.nodes:
            self.check_schedule(node)

    def check_schedule(self, node: WorkerController, duration: float = 0) -> None:
        if node.shutting_down:
            return
        if self.pending:  # A worker starts a test only once it knows the next.
            self._send_tests(node, max(0, 2 - len(self.node2pending[node])))
        else:
            node.shutdown()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help=f"update {DURATIONS.name}")


def pytest_configure(config: pytest.Config) -> None:
    if config.getoption("record_durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Recorder())


def pytest_xdist_make_scheduler(config: pytest.Config, log: Any) -> OneAtATime | None:
    return OneAtATime(config, log) if config.getvalue("dist") == "load" else None


@pytest.hookimpl(tryfirst=True)  # Before -m picks by the marks.
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    for item in items:
        for mark, names in NEEDS.items():
            if item.nodeid.startswith(names):
                item.add_marker(mark)
    durations = read_durations()

    def seconds(item: pytest.Item) -> int:
        has_guest = "guest" in getattr(item, "fixturenames", ())
        return durations.get(function_of(item.nodeid), GUEST_SECONDS if has_guest else SECONDS)
    items.sort(key=seconds, reverse=True)


@pytest.hookimpl(hookwrapper=True, tryfirst=True)  # Before the test's time limit begins.
def pytest_runtest_protocol(item: pytest.Item) -> Iterator[None]:
    if item.get_closest_marker("own_cores"):
        STEAL_WATCH.wait_for_calm()
    yield


@pytest.fixture(autouse=True)
def own_cores(request: pytest.FixtureRequest) -> Iterator[None]:
    """Keeps a marked test to its worker's share of the cores, if each worker can have enough."""
    cores = sorted(os.sched_getaffinity(0))
    share = len(cores) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    if request.node.get_closest_marker("own_cores") and share >= OWN_CORES:
        os.sched_setaffinity(0, cores[worker * share:][:share] or cores)
    yield
    os.sched_setaffinity(0, cores)


@pytest.fixture(autouse=True)
def own_disk(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch,
             tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Puts the test's temporary files, and so its labs, on a file system of their own."""
    if request.node.get_closest_marker("real_disk") or os.geteuid() != 0:
        yield
        return
    tmp_path_factory.getbasetemp()  # It outlives the test, so it must be made elsewhere.
    with memory_disk() as folder:
        monkeypatch.setattr(tempfile, "tempdir", str(folder))
        monkeypatch.setenv("TMPDIR", str(folder))
        yield
