"""How a test of an open bug is marked. Only a failure under `promise` is an expected one."""

from contextlib import contextmanager
from typing import Iterator

import nbd
import pytest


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
