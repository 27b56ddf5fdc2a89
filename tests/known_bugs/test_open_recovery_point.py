"""Open bugs in which the recovery point stands still. Each depends on its seed."""

from expected import check_scenario, may_show


@may_show("K48: a host that writes more than it ships at any priority holds the whole image back.")
def test_a_host_that_ships_slowly_at_any_priority_holds_no_image_back() -> None:
    check_scenario("AHostThatShipsSlowlyAtAnyPriorityHoldsNoImageBack")


@may_show("K56: a copy that rejoins on a config that lacks a volume never protects it.")
def test_a_rejoin_protects_a_volume_that_its_config_lacked() -> None:
    check_scenario("ARejoinProtectsAVolumeThatItsConfigLacked")
