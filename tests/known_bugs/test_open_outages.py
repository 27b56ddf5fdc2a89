"""Open bugs that keep a database down, or a command waiting. outages.cc has the scenarios."""

from expected import check_scenario, may_show, shows


@shows("N125: a host that dies within a reload that moves its copy leaves its shard unserved.")
def test_a_host_that_dies_within_a_reload_that_moves_its_copy_is_handed_over() -> None:
    check_scenario("AHostThatDiesWithinAReloadThatMovesItsCopyIsHandedOver")


@may_show("N127: a switchover can give a shard to the copy that a reload is giving up.")
def test_a_switchover_chooses_no_copy_that_a_reload_gives_up() -> None:
    check_scenario("ASwitchoverChoosesNoCopyThatAReloadGivesUp")


@shows("K45: the restore of a detached shard waits 30 s for a cut that cannot come.")
def test_the_restore_of_a_detached_shard_awaits_no_cut() -> None:
    check_scenario("TheRestoreOfADetachedShardAwaitsNoCut")


@shows("K45: a restore waits 30 s or more for a cut that cannot come without `confirm`.")
def test_a_restore_awaits_no_cut_while_the_stand_in_needs_a_word() -> None:
    check_scenario("ARestoreAwaitsNoCutWhileTheStandInNeedsAWord")
