"""The group holds its config: a host's file only says who the node is."""

import os
import signal

import nbd
import pytest

from harness import BIN, Lab, run, wait_until

MAIL = b"922 mails"


def start_with_mail(lab: Lab) -> str:
    lab.up(hosts=3)
    lab.connect("east", "db000.data").pwrite(MAIL, 0, nbd.CMD_FLAG_FUA)
    lab.wait_until_replicated()
    wait_until(lambda: len(list(lab.dir.glob("data/*/config"))) == len(nodes(lab)), "a config")
    return lab.config.read_text()


def nodes(lab: Lab) -> list[str]:
    return [name for name in lab.members() if "etcd" not in name]


def swap_databases(text: str) -> str:
    return text.replace("db000.", "@").replace("db002.", "db000.").replace("@", "db002.")


def restart(lab: Lab, node: str) -> None:
    lab.kill(node)
    lab.start(node)
    lab.wait_for_status("east", serving=True)


def assert_mail_survives_a_failover(lab: Lab) -> None:
    assert lab.connect("east", "db000.data").pread(len(MAIL), 0) == MAIL
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote("west")
    assert lab.connect("west", "db000.data").pread(len(MAIL), 0) == MAIL


def test_restarts_do_not_apply_a_file_that_reload_refused(lab):
    original = start_with_mail(lab)
    exports = lab.exports("east")
    lab.config.write_text(swap_databases(original))
    refused = lab.tidemark("reload", site="east", yes=True, check=False)
    assert refused.returncode == 1 and "cannot move" in refused.stderr
    for node in nodes(lab):
        restart(lab, node)
        wait_until(lambda: "its file differs" in lab.log(node), "the log to say so")
    assert lab.exports("east") == exports
    printed = lab.tidemark("config", site="west")
    assert printed.stdout == original and "differs from the group's" in printed.stderr
    assert_mail_survives_a_failover(lab)


def test_a_mistake_in_the_file_and_sighup_change_nothing(lab):
    original = start_with_mail(lab)
    lab.config.write_text(original + '\n[history]\nwindwo = "1 h"\n')
    lab.kill("east-0")
    lab.start("east-0")
    wait_until(lambda: 'did you mean "window"' in lab.log("east-0"), "the log to name it")
    lab.config.write_text(original)
    lab.wait_for_status("east", serving=True)
    os.kill(lab.members()["east-0"]["pid"], signal.SIGHUP)
    wait_until(lambda: "SIGHUP changes nothing" in lab.log("east-0"), "the log to say so")
    assert_mail_survives_a_failover(lab)


def test_only_the_operators_file_is_edited_and_every_node_gets_it(lab):
    original = start_with_mail(lab)
    edited = lab.dir / "edited.toml"
    edited.write_text(original.replace("[replication]", '[replication]\nbandwidth_cap = "50 MB/s"')
                      + '\n[history]\nwindow = "1 h"\ninterval = "250 ms"\n')
    lab.kill("west")
    rehearsal = run(BIN / "tidemark", "reload", site="east", config=edited, dry_run=True,
                    check=False)
    assert rehearsal.returncode == 2 and 'Will set history.window to "1 h".' in rehearsal.stdout
    assert lab.status("east")["bandwidth_cap_bytes_per_second"] == 0
    assert "did not answer" in run(BIN / "tidemark", "reload", site="east", config=edited).stdout
    assert lab.status("east")["bandwidth_cap_bytes_per_second"] == 50_000_000

    lab.start("west")
    wait_until(lambda: "Z cut " in lab.tidemark("drill", "status", site="west").stdout, "a history")
    assert "changes nothing" in run(BIN / "tidemark", "reload", site="east", config=edited).stdout


@pytest.mark.parametrize("mistake, complaint", [
    (swap_databases, "shard mbx000 has no volume db002"),
    (lambda text: text.replace("mbx000", "mbx00"), "is in shard mbx000, not mbx00")])
def test_a_group_with_no_config_refuses_a_file_that_its_disks_contradict(lab, mistake, complaint):
    original = start_with_mail(lab)
    lab.kill("east", "west")
    for stored in lab.dir.glob("data/*/config"):
        stored.unlink()
    lab.config.write_text(mistake(original))
    lab.start("east-0")
    wait_until(lambda: complaint in lab.log("east-0"), "the log to name the contradiction")
    lab.kill("east-0")
    lab.config.write_text(original)
    lab.start("east", "west")
    lab.confirm("east")
    lab.wait_for_status("east", serving=True)
    assert_mail_survives_a_failover(lab)
