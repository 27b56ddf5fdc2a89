"""How a test of an open bug is marked. Only a failure under `promise` is an expected one."""

from contextlib import contextmanager
from typing import Iterator

import nbd
import pytest

from harness import BIN, run


class BrokenPromise(Exception):
    pass


@contextmanager
def promise() -> Iterator[None]:
    """Encloses the checks that the bug fails."""
    try:
        yield
    except (AssertionError, nbd.Error) as failure:
        raise BrokenPromise(failure) from failure


def shows(reason: str) -> pytest.MarkDecorator:
    """The test must fail, so a fix cannot leave it behind."""
    return pytest.mark.xfail(reason=reason, raises=BrokenPromise, strict=True)


def may_show(reason: str) -> pytest.MarkDecorator:
    """For a bug that depends on timing, or on the machine's speed."""
    return pytest.mark.xfail(reason=reason, raises=BrokenPromise, strict=False)


def check_scenario(scenario: str) -> None:
    """Runs `TEST(KnownBug, scenario)`."""
    # Spelled out, since a keyword would get a dash, for which Google Test only prints its help.
    done = run(BIN / "known-bug-scenarios", f"--gtest_filter=KnownBug.{scenario}", check=False)
    assert "1 test from 1 test suite ran" in done.stdout, done
    # Each scenario traces the check that its bug fails. Any other failure is a new one.
    assert done.stdout.count(": Failure\n") == done.stdout.count(": the promise\n"), done.stdout
    with promise():
        assert done.returncode == 0, done.stdout
