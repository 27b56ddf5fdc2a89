"""Open bugs that lose data, or a part of the past."""

import pytest

from expected import check_scenario, shows

SCENARIOS = {
    "AKilledPromotionDoesNotStopTheHistory":
        "K40: the pledge of a promotion that was killed stands for ten minutes.",
    "AnOldDiskAndAnEmptiedEtcdConfirmNoDeposedSource":
        "N153: a standby that has forgotten its promotion looks like one that has lost its etcd.",
    "AHandoverOnOneVoteOutlastsItsHeirAndABackupOfEtcd":
        "N193: the other two voters see what they would after a power cut with one dead host.",
}


@pytest.mark.parametrize("scenario", [pytest.param(name, marks=shows(reason))
                                      for name, reason in SCENARIOS.items()])
def test_scenario(scenario: str) -> None:
    check_scenario(scenario)
