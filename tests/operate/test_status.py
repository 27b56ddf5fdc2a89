"""What `tidemark status` tells an operator, a script and a monitor."""

import json
import os
import re
import time

import pytest

from harness import BIN, run, wait_until

MIB = 1 << 20


def check(lab, site, **options):
    done = lab.tidemark("status", "--check", site=site, check=False, **options)
    return done.returncode, done.stdout


def wait_for_check(lab, site, code, **options):
    def matching():
        got, said = check(lab, site, **options)
        assert got == code, said
        return said
    return wait_until(matching, f"--check at {site} to give {code}")


def wait_for_full_status(lab, site, test):
    def matching():
        status = json.loads(lab.tidemark("status", site=site, json=True).stdout)
        assert test(status), status
        return status
    return wait_until(matching, f"the status of {site}")


def write_noise(lab, mebibytes):
    handle = lab.connect("east", "db000.data")
    for index in range(mebibytes):
        handle.pwrite(os.urandom(MIB), index * MIB)
    handle.shutdown()


def test_exit_code_follows_the_health_only_with_check(lab):
    lab.up(hosts=3, set=["replication.mirrors=on"])
    for site in "east", "west":
        said = wait_for_check(lab, site, 0)
        assert said.startswith("OK: ") and " | lag=" in said and said.count("\n") == 1
    assert check(lab, "west", max_lag="1ms")[0] == 2
    assert check(lab, "west", max_lag="soon")[0] == 3
    assert run(BIN / "tidemark", "status", "--check", config=lab.dir / "none", site="west",
               check=False).returncode == 3

    lab.kill("west-1")
    assert "west-1" in wait_for_check(lab, "west", 1)
    lab.kill("west")
    code, said = check(lab, "west")
    assert code == 3 and said.endswith("lag=U\n")
    assert "No node of site west answers" in lab.tidemark("status", site="west").stdout


@pytest.mark.parametrize("copies, move_after, is_served", [(1, "15s", False), (2, "never", False),
                                                           (2, "15s", True)])
def test_survival_is_claimed_only_if_a_lost_hosts_databases_would_be_served(lab, copies, move_after,
                                                                            is_served):
    lab.up(hosts=3, databases=3,
           set=[f"replication.source_copies={copies}", f"failover.move_after={move_after}"])
    down = [] if is_served else ["db000", "db001", "db002"]
    for site in "east", "west":
        wait_for_full_status(lab, site, lambda status: status["survives_one_loss"]
                             and status["databases_down_after_a_loss"] == down)
        (said,) = wait_until(lambda: re.findall("machines +the (?:group|copy) would.*",
                                                lab.tidemark("status", site=site).stdout), "a row")
        assert ("the group would survive" in said) == (not down)
        assert all(database in said for database in down)


def test_source_names_the_standby_machine_that_must_not_fail(lab):
    lab.up(hosts=3, set=["replication.mirrors=on"])
    wait_for_full_status(lab, "east", lambda status: status["survives_one_loss"] is True)

    lab.kill("west-1")
    exposed = wait_for_full_status(lab, "east", lambda status: any(
        line.startswith("west-0: ") for line in status["exposures"]))
    assert exposed["survives_one_loss"] is False
    assert "might NOT survive" in lab.tidemark("status", site="east").stdout

    lab.start("west-1")
    wait_for_full_status(lab, "east", lambda status: status["survives_one_loss"] is True)


@pytest.mark.parametrize("ones, others, exposure", [
    (["west-1"], ["west-etcd-0", "west-etcd-1", "west-etcd-2"], "west-1: cannot write to etcd"),
    (["west-1"], ["east-0", "east-1", "east-2"], "west-1: cannot reach the other site"),
    (["west-etcd-2"], ["west-etcd-0", "west-etcd-1"], "etcd of west: only 2 of 3")])
def test_a_standby_machine_that_is_partly_cut_off_is_an_exposure(lab, ones, others, exposure):
    lab.up(hosts=3, volume_size="16MiB")
    wait_for_full_status(lab, "east", lambda status: status["survives_one_loss"] is True)
    lab.part(ones, others)
    status = wait_for_full_status(lab, "east", lambda status: exposure in str(status["exposures"]))
    assert status["survives_one_loss"] is False


@pytest.mark.parametrize("node", ["east-1", "west-1"])
def test_a_full_disk_is_an_exposure(lab, node):
    lab.up(hosts=3, journal_size="4MiB", disk_size="192MiB")
    wait_for_full_status(lab, "east", lambda status: status["survives_one_loss"] is True)
    lab.fill(node)
    lab.start_load(rate=300, duration="10min")
    wait_for_full_status(
        lab, "east", lambda status: f"{node}: its disk is full" in status["exposures"])

    lab.link("down")  # Which the full disk is not to be blamed for.
    wait_for_full_status(lab, "east", lambda status: "up: the link" in str(status["problems"]))


def test_a_watch_asks_the_other_site_shortly_before_each_sample(lab):
    lab.up(volume_size="16MiB")
    lab.spawn("watch", BIN / "tidemark", "status", "--watch", "--json", "--interval=30s",
              "--site=east", "--config", lab.config)
    wait_until(lambda: "\n" in lab.log("watch"), "a sample")
    time.sleep(2)  # For a question that is asked too early to be answered.
    lab.kill("west-1")
    wait_until(lambda: lab.log("watch").count("\n") > 1, "another sample")
    assert "west-1: away already" in json.loads(lab.log("watch").splitlines()[1])["exposures"]


def test_time_left_is_given_only_while_the_backlog_shrinks(lab):
    lab.up(bandwidth_cap="1MB/s")
    write_noise(lab, 200)
    for site in "east", "west":
        # No shard is called the slowest in a moment in which a machine's stall is to blame.
        status = wait_for_full_status(
            lab, site, lambda status: status["catch_up_seconds"] and status["slowest_shard"])
        assert status["state"] == "catching-up" and status["slowest_shard"] == "mbx000"
        assert status["bandwidth_cap_bytes_per_second"] == 1_000_000
        assert status["drain_bytes_per_second"] > 0 and status["wire_bytes_per_second"] > 0
    assert "capped at 1" in lab.tidemark("status", site="east").stdout

    lab.tidemark("limit", "100kB/s", site="east")
    lab.start_load(rate=1000, duration="120s")
    status = wait_for_full_status(
        lab, "east", lambda status: (status["drain_bytes_per_second"] or 0) < 0)
    assert status["catch_up_seconds"] is None
    wait_until(lambda: "not catching up" in lab.tidemark("status", site="east").stdout, "the text")


def test_the_text_says_what_to_do_about_a_dead_host(lab):
    lab.up(hosts=3, set=["replication.mirrors=off"])
    lab.kill("east-1")
    wait_for_full_status(lab, "east", lambda status: len(status["problems"]) >= 3)
    wait_until(lambda: "tidemark detach" in lab.tidemark("status", site="east").stdout, "advice")


def test_databases_that_are_down_are_critical_in_both_sites(lab):
    lab.up(hosts=3, set=["replication.mirrors=on"])
    wait_for_check(lab, "east", 0)
    lab.kill("east-1")
    for site in "east", "west":
        said = wait_for_check(lab, site, 2, max_lag="1h")
        assert "databases, but NOT db001" in said


def test_sixty_hosts_in_trouble_fit_one_screen(lab):
    lab.up(hosts=60, no_start=True)
    lab.start("east-etcd", "east-0", "east-1")
    lab.wait_for_status("east", role="source")
    lines = lab.tidemark("status", site="east").stdout.splitlines()
    assert lines[0].startswith("Site east is the source")
    assert any("2 of 60 answer" in line for line in lines)
    assert sum(max(1, -(-len(line) // 80)) for line in lines) <= 24, "\n".join(lines)


def test_a_backlog_that_cannot_be_saved_is_named_with_the_cause_and_the_way_out(lab):
    lab.up(volume_size="16MiB", journal_size="1MiB")
    client = lab.connect("east", "db000.log")
    lab.wait_until_replicated()
    lab.link("down")
    folder = lab.volume_file("east-0", "mbx000", "db000.log").parents[1] / "backlog" / "epoch-1"
    lab.stop("west")
    lab.wipe("west")  # The first copy then begins the backlog again, in a new file.
    aside = folder.rename(folder.with_name("aside"))
    lab.start("west")
    lab.link("up")
    client.pwrite(b"mail", 0)

    def named(status):
        return [line for line in status["problems"] if "cannot save its backlog" in line]
    (line,) = named(wait_for_full_status(lab, "east", named))
    assert line.startswith("mbx000: ") and "No such file" in line and "Mend that folder" in line
    aside.rename(folder)
    lab.wait_for_status("east", state="streaming", problems=[])
