"""An open bug in which a lost host stops the commits of a backlog."""

from expected import check_scenario, shows


@shows("N304: an heir ships the backlog that it inherits as one cycle, so no cut of it commits.")
def test_a_handover_keeps_the_cuts_of_a_backlog() -> None:
    check_scenario("AHandoverKeepsTheCutsOfABacklog")
