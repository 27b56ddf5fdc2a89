"""Open bugs that keep a database down, or a command waiting. outages.cc has the scenarios."""

from expected import check_scenario, shows


@shows("K45: the restore of a detached shard waits 30 s for a cut that cannot come.")
def test_the_restore_of_a_detached_shard_awaits_no_cut() -> None:
    check_scenario("TheRestoreOfADetachedShardAwaitsNoCut")


@shows("K45: a restore waits 30 s or more for a cut that cannot come without `confirm`.")
def test_a_restore_awaits_no_cut_while_the_stand_in_needs_a_word() -> None:
    check_scenario("ARestoreAwaitsNoCutWhileTheStandInNeedsAWord")


@shows("N184: a shard starts again if etcd is put back to a key that its own disk wrote.")
def test_a_shard_takes_no_key_of_its_own_earlier_run_for_a_rivals() -> None:
    check_scenario("AShardTakesNoKeyOfItsOwnEarlierRunForARivals")
