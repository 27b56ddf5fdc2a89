"""A command takes no silent node or site for one that is fine."""

import nbd

from harness import Lab


def go_back(lab: Lab) -> None:
    """Which gives every export a new name."""
    lab.kill("east")
    lab.promote()
    lab.start("east")
    lab.wait_for_status("east", state="fenced")


def test_exports_guesses_no_name_for_a_silent_owner(lab: Lab) -> None:
    lab.up(volume_size="16MiB")
    go_back(lab)
    true = lab.tidemark("exports", site="west").stdout.splitlines()
    lab.kill("west-1")
    said = lab.tidemark("exports", site="west", check=False)
    assert said.returncode == 1 and "west-1" in said.stderr
    assert said.stdout.splitlines() == [line for line in true if "west-0" in line]

    lab.start("west-1")
    lab.tidemark("rejoin", site="east", yes=True)
    lab.kill("west-1")
    assert lab.tidemark("exports", site="west").stdout.splitlines() == true

    lab.kill("east")
    lab.pause("west-0")
    said = lab.tidemark("exports", site="west", check=False)
    assert said.returncode == 1 and not said.stdout


def test_a_fenced_site_does_not_rejoin_one_that_is_lost(lab: Lab) -> None:
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    lab.connect("east", "db000.log").pwrite(b"mail", 0, nbd.CMD_FLAG_FUA)
    go_back(lab)
    lab.wipe("west")
    for words in ["promote"], ["rejoin", "--no-wait"]:
        refused = lab.tidemark(*words, site="east", yes=True, check=False)
        assert refused.returncode == 1 and "--image before-rejoin" in refused.stderr
    assert lab.connect("east", "db000.log@stale").pread(4, 0) == b"mail"
    lab.promote("east", image="before-rejoin")
    assert lab.connect("east", "db000.log").pread(4, 0) == b"mail"
