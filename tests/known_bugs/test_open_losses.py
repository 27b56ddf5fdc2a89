"""Open bugs that lose data, or a part of the past."""

import pytest

from expected import check_scenario, shows

SCENARIOS = {
    "AKilledPromotionDoesNotStopTheHistory":
        "K40: the pledge of a promotion that was killed stands for ten minutes.",
    "AnHeirIsNotRuledOutByItsOwnEmptiedDisk":
        "N352: a deposed disk takes the other copy's answer with no vote for a no.",
}


@pytest.mark.parametrize("scenario", [pytest.param(name, marks=shows(reason))
                                      for name, reason in SCENARIOS.items()])
def test_scenario(scenario: str) -> None:
    check_scenario(scenario)
