"""Open bugs of who owns a shard, and of its copies."""

import pytest

from expected import check_scenario, shows

SCENARIOS = {
    "AShardKeepsItsMirrorsWhenAVolumeGrows":
        "K52: a shard has no mirrors until the standby has the change of its volumes.",
}


@pytest.mark.parametrize("scenario", [pytest.param(name, marks=shows(reason))
                                      for name, reason in SCENARIOS.items()])
def test_scenario(scenario: str) -> None:
    check_scenario(scenario)
