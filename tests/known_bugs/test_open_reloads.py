"""Open bugs where a reload meets something else."""

import pytest

from expected import check_scenario, shows

SCENARIOS = {
    "AHandoverOutlastsTheEndOfLocalCopiesAndARestartOfTheStandby":
        "N140: a standby that restarts after a reload to one source copy refuses an heir.",
}


@pytest.mark.parametrize("scenario", [pytest.param(name, marks=shows(reason))
                                      for name, reason in SCENARIOS.items()])
def test_scenario(scenario: str) -> None:
    check_scenario(scenario)
