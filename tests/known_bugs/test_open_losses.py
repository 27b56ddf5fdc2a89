"""Open bugs that lose data, or a part of the past."""

import pytest

from expected import check_scenario, shows

SCENARIOS = {
    "ACrashedHostIsNotRemovedWithStaleFilesAfterEtcdWasEmptied":
        "N104: only etcd knows whether a shard that does not serve has stopped cleanly.",
    "NoSecondDrillStartsOnACopyThatNeverMetTheFirst":
        "N82: a copy that was away knows of no drill until it has met the other.",
    "AKilledPromotionDoesNotStopTheHistory":
        "K40: the pledge of a promotion that was killed stands for ten minutes.",
}


@pytest.mark.parametrize("scenario", [pytest.param(name, marks=shows(reason))
                                      for name, reason in SCENARIOS.items()])
def test_scenario(scenario: str) -> None:
    check_scenario(scenario)
