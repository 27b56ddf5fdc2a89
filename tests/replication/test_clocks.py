"""The lag while NTP slews clocks as fast as chrony does."""

import time

import pytest

from harness import Lab

SLEW_PPM = 83_333


@pytest.mark.parametrize("east, west", [(-SLEW_PPM, -SLEW_PPM), (SLEW_PPM, -SLEW_PPM),
                                        (-SLEW_PPM, SLEW_PPM)])
def test_the_lag_of_an_outage_is_true_in_both_sites(lab: Lab, east, west):
    lab.up(standby_nodes=2, set=[f"nodes.{site}-{index}.clock_drift_ppm={ppm}"
                                 for site, ppm in (("east", east), ("west", west))
                                 for index in range(2)])
    lab.load(rate=200, duration="2s")
    began = time.clock_gettime(time.CLOCK_BOOTTIME)
    lab.wait_until_replicated()
    lab.link("down")
    down = time.clock_gettime(time.CLOCK_BOOTTIME)
    time.sleep(5)
    lab.wait_until_on_every_copy()
    lab.kill("west-0")
    lab.start("west-0")
    lab.kill("west-1")
    for site in ("east", "west"):
        status = lab.wait_for_status(site, promotable=site == "west")
        answered = status["answered_at_boot_ns"] / 1e9
        asking = answered - status["asked_at_boot_ns"] / 1e9
        lag = status["lag_seconds"] or status["unconfirmed_lag_seconds"]
        assert answered - down <= lag <= (answered - began + asking) * 1.002, site
