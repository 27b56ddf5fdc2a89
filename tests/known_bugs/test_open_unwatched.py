"""Open bugs of faults that look like something else to the nodes."""

from expected import check_scenario, shows


@shows("K47: in a site of two, a host that is far from the other but not from etcd stalls it.")
def test_a_far_host_of_two_holds_no_image_back() -> None:
    check_scenario("AFarHostOfTwoHoldsNoImageBack")
