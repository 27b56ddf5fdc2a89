"""Labs for tests: always taken down, and their logs shown when a test fails."""

from contextlib import ExitStack, closing
from typing import Callable, Iterator

import pytest

from deployment import Deployment
from harness import Lab

pytest_plugins = ["harness.pool"]

LABS = pytest.StashKey[list[Lab]]()


@pytest.fixture
def make_lab(request: pytest.FixtureRequest) -> Iterator[Callable[..., Lab]]:
    """Makes labs that are not up yet."""
    with ExitStack() as cleanup:
        def make(name: str = "lab") -> Lab:
            lab = Lab(name)
            cleanup.callback(lab.close)
            request.node.stash.setdefault(LABS, []).append(lab)
            return lab
        yield make


@pytest.fixture
def lab(make_lab: Callable[..., Lab]) -> Lab:
    """One lab. The test calls `lab.up(...)`."""
    return make_lab()


@pytest.fixture
def group() -> Iterator[Deployment]:
    """A group for `tidemark init` to make."""
    with closing(Deployment()) as deployment:
        yield deployment


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        for lab in item.stash.get(LABS, []):
            report.sections.append((f"logs of {lab.dir}", lab.log_ends()))
