"""A handover on an etcd that was put back from a backup."""

from expected import check_scenario, may_show, shows


@shows("K20: a shard that went alone out of everyone's reach is handed over if etcd forgets that.")
def test_a_shard_that_went_alone_unseen_is_not_handed_over() -> None:
    check_scenario("AShardThatWentAloneUnseenIsNotHandedOver")


@may_show("K20: with the link up too, a cut passes a write that was not across yet.")
def test_no_cut_passes_a_shard_that_went_alone_beside_a_hung_leader() -> None:
    check_scenario("NoCutPassesAShardThatWentAloneBesideAHungLeader")


@shows("K5: an heir serves without the old owner's later writes if etcd is put back twice.")
def test_an_heir_that_slept_loses_no_write() -> None:
    check_scenario("AnHeirThatSleptLosesNoWriteWhenEtcdShowsItsHandoverAgain")
