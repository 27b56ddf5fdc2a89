"""Open bugs of who owns a shard, and of its copies."""

import pytest

from expected import check_scenario, promise, shows
from harness import Lab
from steps import comes_true, small_lab

SCENARIOS = {
    "AConfirmedHeirDoesNotServeWithoutTheOldOwnersLaterWrites":
        "K5: after etcd has gone back twice, a confirmed heir serves without later writes.",
    "AShardKeepsItsMirrorsWhenAVolumeGrows":
        "K52: a shard has no mirrors until the standby has the change of its volumes.",
    "TheDetachOfAShardThatServesOutlastsAnEmptyEtcd":
        "N92: a stale node that refills etcd undoes the detach of a shard that serves.",
}


@pytest.mark.parametrize("scenario", [pytest.param(name, marks=shows(reason))
                                      for name, reason in SCENARIOS.items()])
def test_scenario(scenario: str) -> None:
    check_scenario(scenario)


@shows("K16: the folder of a trial under the same authority passes beside an empty etcd.")
def test_a_trials_folder_is_not_taken_beside_an_empty_etcd(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1)
    lab.kill("all")
    folder = lab.dir / "data/west-0"
    trials = folder.rename(lab.scratch / "trial")
    folder.mkdir(mode=0o700)
    lab.wipe("all")
    lab.start("all")
    lab.wait()
    lab.kill("all")
    folder.rename(lab.scratch / "own")
    trials.rename(folder)
    lab.wipe("west-etcd")
    lab.start("west")
    with promise():
        assert not comes_true(lambda: lab.status("west")["promotable"], 20)
