"""Rounds of `tidemark-lab chaos`, which judges them itself."""

import pytest

from harness import BIN, run


# The first promotes a site with a full disk, and fails back. The second has mirrors and two copies.
# They restore and detach a host. The third reloads while the link is cut.
@pytest.mark.parametrize("seed", [5, 13, 20004])
def test_promises_hold_through_faults_and_a_failover(seed):
    story = run(BIN / "tidemark-lab", "chaos", seed=seed).stdout
    assert "Failovers passed: 1." in story, story


def test_a_seed_names_its_faults():
    def plans(seed: int) -> str:
        return run(BIN / "tidemark-lab", "chaos", seed=seed, rounds=3, dry_run=True).stdout
    assert plans(1) == plans(1) != plans(4)
