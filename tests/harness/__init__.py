"""Lets end-to-end tests run Tidemark as an operator would. See docs/contributing/lab.md."""

from .lab import Lab
from .programs import BIN, run, wait_until, xxh3

__all__ = ["BIN", "Lab", "run", "wait_until", "xxh3"]
