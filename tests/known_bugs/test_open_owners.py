"""Open bugs of who owns a shard, and of its copies."""

import pytest

from expected import check_scenario, promise, shows
from harness import Lab
from steps import small_lab

SCENARIOS = {
    "AShardKeepsItsMirrorsWhenAVolumeGrows":
        "K52: a shard has no mirrors until the standby has the change of its volumes.",
    "TwoNodesCannotFenceTheSourceWithAnUnsignedEpoch":
        "K32: an unsigned epoch counts if two nodes claim it.",
}


@pytest.mark.parametrize("scenario", [pytest.param(name, marks=shows(reason))
                                      for name, reason in SCENARIOS.items()])
def test_scenario(scenario: str) -> None:
    check_scenario(scenario)


@shows("K24: verify needs a standby, so it leaves a promoted site's second copies out.")
def test_verify_compares_a_promoted_sites_second_copies(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.kill("east")
    lab.promote()
    verified = lab.tidemark("verify", site="west", check=False)
    with promise():
        assert "Compared " in verified.stdout
