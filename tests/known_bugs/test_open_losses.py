"""Open bugs that lose data, or a part of the past."""

import pytest

from expected import check_scenario, shows

SCENARIOS = {
    "ADamagedPageOfChecksumsAndOneBadBlockLoseNoOtherBlock":
        "N4: a page of checksums is lost if a block below it is damaged too.",
    "AStandInShipsNothingBeforeTheStandbyKnowsOfANewShard":
        "N110: a stand-in greets by its leader's config, which may lack a new shard.",
    "NoSecondCopyGoesBackToWhatATrustedFileHeld":
        "N71: after `promote --at`, the second copy goes back to its own disputed past.",
    "APromotionToADisputedPointAwaitsTheSoundCopy":
        "N71: `promote --at` takes the trusted copy while the other has only just restarted.",
    "AKilledPromotionDoesNotStopTheHistory":
        "K40: the pledge of a promotion that was killed stands for ten minutes.",
}


@pytest.mark.parametrize("scenario", [pytest.param(name, marks=shows(reason))
                                      for name, reason in SCENARIOS.items()])
def test_scenario(scenario: str) -> None:
    check_scenario(scenario)
