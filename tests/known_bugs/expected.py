"""How a test of an open bug is marked."""

import pytest


def shows(reason: str) -> pytest.MarkDecorator:
    """Not strict, since some of these depend on timing."""
    return pytest.mark.xfail(reason=reason, strict=False)
