"""A virtual machine's cores are not its own while its host gives their time to others."""

import time
from pathlib import Path

MOST_STOLEN = 0.05  # Of the time that the cores want. At 0.1, a handover takes a second longer.
FIRST_LOOK_SECONDS, LATER_LOOK_SECONDS = 0.5, 5


def ticks() -> tuple[int, int]:
    """Those that were stolen, and those that were wanted."""
    user, nice, system, _, _, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9])
    return steal, user + nice + system + irq + softirq + steal


def stolen_share(seconds: float) -> float:
    (stolen, wanted), end = ticks(), time.monotonic() + seconds
    while time.monotonic() < end:
        pass  # Nothing is stolen from an idle machine.
    stolen_now, wanted_now = ticks()
    return (stolen_now - stolen) / max(wanted_now - wanted, 1)


class StealWatch:
    def __init__(self, patience: float) -> None:
        """`patience` is in seconds, for all waits together."""
        self._patience = patience

    def wait_for_calm(self) -> None:
        seconds = FIRST_LOOK_SECONDS
        while self._patience > 0 and stolen_share(seconds) > MOST_STOLEN:
            self._patience -= seconds
            seconds = LATER_LOOK_SECONDS
