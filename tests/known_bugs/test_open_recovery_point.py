"""Open bugs in which the recovery point stands still. Each depends on its seed."""

from expected import check_scenario, may_show


@may_show("K46: a thin route goes unnoticed on a link whose round trip is 300 ms or more.")
def test_a_thin_route_on_a_long_link_holds_no_image_back() -> None:
    check_scenario("AThinRouteOnALongLinkHoldsNoImageBack")


@may_show("K48: a host that writes more than it ships at any priority holds the whole image back.")
def test_a_host_that_ships_slowly_at_any_priority_holds_no_image_back() -> None:
    check_scenario("AHostThatShipsSlowlyAtAnyPriorityHoldsNoImageBack")


@may_show("N67: a host whose network flaps answers before it has mirrors, and is not stood in for.")
def test_a_host_whose_network_flaps_holds_no_image_back() -> None:
    check_scenario("AHostWhoseNetworkFlapsHoldsNoImageBack")


@may_show("K54: stalls of 3 s on both standby disks add up to a lag of over 30 s.")
def test_standby_disks_that_stall_often_hold_no_image_back() -> None:
    check_scenario("StandbyDisksThatStallOftenHoldNoImageBack")


@may_show("K56: a copy that rejoins on a config that lacks a volume never protects it.")
def test_a_rejoin_protects_a_volume_that_its_config_lacked() -> None:
    check_scenario("ARejoinProtectsAVolumeThatItsConfigLacked")
