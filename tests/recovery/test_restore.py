"""Rebuilding a source machine's lost disk from the standby."""

import json
import os
import re
import signal
import time
from contextlib import suppress

import nbd
import pytest

from drills import connect, write_and_replicate
from harness import BIN, wait_until
from hosts.test_takeover import (assert_a_failover_loses_nothing, end_load, start_under_load,
                                 stood_in_for, wait_until_mirrored)

MIB = 1 << 20


def restore(lab, **options):
    return lab.tidemark("restore", site="east", **options)


def replace_disk(lab, node):
    lab.wipe(node)
    lab.start(node)


def read(lab, site, volume, length=4096):
    return lab.connect(site, volume).pread(length, 0)


def moved_megabytes(finished):
    amount, unit = finished.stdout.split("Restored, with ")[1].split()[:2]
    return float(amount) * {"B": 1e-6, "kB": 1e-3, "MB": 1}[unit]


def test_after_a_takeover_nothing_is_lost_and_the_load_goes_on(lab):
    load = start_under_load(lab)
    replace_disk(lab, "east-1")
    wait_until(lambda: stood_in_for(lab), "a stand-in")
    assert "None of its writes is lost" in restore(lab).stdout
    wait_until_mirrored(lab)
    assert "nothing to restore" in restore(lab).stdout
    end_load(lab, load)
    lab.check("east", expect_all=True)
    assert_a_failover_loses_nothing(lab)


def test_without_a_takeover_whole_databases_go_back_and_only_with_yes(lab):
    lab.up(hosts=3, databases=3, split=True, set="replication.mirrors=off")
    volumes = sorted(lab.exports("east"))
    for volume in volumes:
        write_and_replicate(lab, b"o" * 4096, volume=volume)
    lab.isolate_source()
    clients = {volume: lab.connect("east", volume) for volume in volumes}
    for client in clients.values():
        client.pwrite(b"n" * 4096, 0, nbd.CMD_FLAG_FUA)
    exports = lab.exports("east")
    lost = [volume for volume in volumes if "east-1" in exports[volume]]
    databases = sorted({volume.split(".")[0] for volume in lost})
    partner = next(volume for volume in volumes
                   if volume.split(".")[0] in databases and volume not in lost)
    replace_disk(lab, "east-1")
    lab.link("up")

    def shown():
        refused = restore(lab, check=False)
        assert refused.returncode == 1 and "add --yes" in refused.stderr, refused.stderr
        return refused.stdout
    assert f"These databases go back: {', '.join(databases)}." in wait_until(shown, "the plan")
    (staying,) = {volume.split(".")[0] for volume in volumes} - set(databases)
    assert f"keep any write that depended on a lost one: {staying}." in shown()
    assert clients[partner].pread(4096, 0) == b"n" * 4096

    restore(lab, yes=True)
    with pytest.raises(nbd.Error):
        clients[partner].pwrite(b"stale", 0)
    wanted = {volume: (b"o" if volume.split(".")[0] in databases else b"n") * 4096
              for volume in volumes}
    assert {volume: read(lab, "east", volume) for volume in volumes} == wanted
    lab.wait_until_replicated()
    lab.tidemark("verify", site="west")
    lab.promote()
    assert {volume: read(lab, "west", volume) for volume in volumes} == wanted


def test_under_load_every_database_goes_back_to_one_consistent_cut(lab):
    """With two hosts each database has a volume on the lost one, so the checker's rule applies."""
    lab.up(hosts=2, split=True, set="replication.mirrors=off")
    load = lab.start_load(rate=2000, duration="10min", json=True)
    lab.wait_until_replicated()
    wait_until(lambda: lab.volume_file("west-0", "mbx000", "db000.log").stat().st_blocks, "load")
    lab.wipe("east-1")
    lab.wait_for_status("west", state="stalled")
    load.send_signal(signal.SIGINT)
    load.wait()
    lab.start("east-1")
    restore(lab, yes=True)
    assert json.loads(lab.check("east", json=True).stdout)["verdict"] == "passed"
    lab.load(rate=2000, duration="2s", after=lab.record)
    assert_a_failover_loses_nothing(lab)


def test_an_interrupted_restore_serves_nothing_and_keeps_what_it_moved(lab):
    lab.up()
    data = os.urandom(32 * MIB)
    for offset in range(0, 128 * MIB, len(data)):
        write_and_replicate(lab, data, offset)
    uri = lab.exports("east")["db000.data"]
    lab.stop("east-0")
    replace_disk(lab, "east-0")
    first = lab.spawn("restore", BIN / "tidemark", "restore", "--config", lab.config,
                      "--site", "east", "--rate", "5MB/s")

    def enough_progress() -> float:
        moved = float(re.findall(r"([\d.]+) MB moved", lab.log("restore"))[-1])
        assert moved >= 9  # On a busy machine, the first line may say far less.
        return moved
    moved = wait_until(enough_progress, "some progress")
    first.kill()
    first.wait()
    lab.kill("east-0")
    lab.start("east-0")
    lab.wait_until_replicated()
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(uri)

    assert 0 < moved_megabytes(restore(lab)) < 132 - (moved - 9)
    volume = lab.connect("east", "db000.data")
    assert all(volume.pread(len(data), at) == data for at in range(0, 128 * MIB, len(data)))


def comes_back_on_its_old_config(lab):
    """A node that hears of the later config before the later epoch rightly takes that config."""
    lab.roll_back("east")
    begins = {node: len(lab.log(node)) for node in ("east-0", "east-1")}
    lab.start("east")

    def logs():
        return [lab.log(node)[begin:] for node, begin in begins.items()]
    wait_until(lambda: all("epoch 3: site east" in log for log in logs()), "the later epoch")
    return not any("runs on the group's config 2" in log for log in logs())


def roll_back_to_before_a_volume_came(lab):
    """Gives the config of that time."""
    lab.up(volume_size="4MiB")
    old = lab.config.read_text()
    lab.snapshot("east")
    lab.config.write_text(lab.config.read_text()
                          + '[[shards.mbx001.volumes]]\nname = "box"\nsize = "1MiB"\n')
    lab.tidemark("reload", site="east")
    for volume in "box", "db000.data":
        lab.connect("east", volume).pwrite(b"mail", 0)
    for standby in "west", "east":
        lab.wait_for_status(standby, unprotected_volumes=[], state="streaming")
        lab.tidemark("switchover", site=standby, yes=True)
    lab.wait_until_replicated()
    wait_until(lambda: comes_back_on_its_old_config(lab), "a start on the old config", 180)
    wait_until(lambda: "`tidemark restore`" in str(lab.status("east")["problems"]), "a verdict")
    return old


def test_an_old_config_is_not_restored_though_the_standby_starts_late(lab):
    """The command waits for the node that is away, and so for the standby too."""
    roll_back_to_before_a_volume_came(lab)
    lab.stop("east-0", "west-0", "west-1")
    command = lab.spawn("restore", BIN / "tidemark", "restore", f"--config={lab.config}",
                        "--site=east", "--yes")
    time.sleep(2)  # It must be refused, whenever the standby starts.
    lab.start("west-0", "west-1")
    assert command.wait(120) == 1, lab.log("restore")
    assert "is rebuilt" not in lab.log("restore")


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_a_site_from_a_backup_is_not_restored_to_its_old_config(lab, is_reloaded):
    """If it is reloaded, the old config has become the later one."""
    old = roll_back_to_before_a_volume_came(lab)
    if is_reloaded:
        lab.stop("west-0", "west-1")
        right = lab.config.read_text()
        lab.config.write_text(old.replace("[replication]", '[replication]\ncut_period = "30ms"'))
        lab.tidemark("reload", site="east")
        lab.config.write_text(right)
        lab.start("west")

    refused = restore(lab, yes=True, check=False)
    assert refused.returncode == 1 and "has volume box" in refused.stderr
    lab.tidemark("reload", site="east")
    wait_until(lambda: restore(lab, yes=True) and lab.status("east")["serving"], "the restore")
    assert read(lab, "east", "box", 4) == read(lab, "east", "db000.data", 4) == b"mail"


def test_a_nodes_certificate_cannot_restore(lab):
    lab.up()
    lab.stop("east-0")
    replace_disk(lab, "east-0")
    refused = restore(lab, yes=True, identity="east-1", check=False)
    assert refused.returncode == 1 and "operator's certificate" in refused.stderr


def test_a_half_restored_partner_stays_closed_through_a_restart_and_a_detach(lab):
    lab.up(hosts=3, databases=3, split=True, volume_size="16MiB", set="replication.mirrors=off")
    partner = "db000.data"  # On east-1. Its log is on east-0.
    uri = lab.exports("east")[partner]
    at_the_cut = os.urandom(16 * MIB)
    write_and_replicate(lab, at_the_cut, volume=partner)
    write_and_replicate(lab, b"o" * 4096, volume="db001.log")
    lab.wipe("east-0")
    lab.connect("east", partner).pwrite(os.urandom(16 * MIB), 0, nbd.CMD_FLAG_FUA)
    lab.start("east-0")

    def is_refused():
        with suppress(nbd.Error):
            connect(uri)
            return False
        return True
    first = lab.spawn("restore", BIN / "tidemark", "restore", "--config", lab.config,
                      "--site", "east", "--rate", "1MB/s", "--yes")
    wait_until(lambda: re.search("compared, [1-9]", lab.log("restore")) and is_refused(),
               "some progress")
    first.kill()
    first.wait()
    lab.kill("east-1")
    lab.start("east-1")

    def other_volume():
        # The restore has ended east-0's names, so nobody can list those.
        lines = lab.tidemark("exports", site="east", node="east-1").stdout.splitlines()
        with suppress(nbd.Error):  # It is refused while its shard starts.
            return connect(dict(line.split(" ", 1) for line in lines)["db001.log"])
    other = wait_until(lambda: lab.status("east")["leader"] and other_volume(),
                       "east-1 to serve its other volume")
    assert other.pread(4096, 0) == b"o" * 4096
    assert is_refused() and partner in str(lab.status("east")["problems"])

    lab.tidemark("detach", site="east", yes=True)
    lab.wait_until_replicated()
    assert restore(lab, check=False).returncode == 1
    restore(lab, yes=True)
    assert is_refused() and read(lab, "east", partner, 16 * MIB) == at_the_cut
    lab.wait_for_status("west", problems=[])
    lab.wait_until_replicated()
    lab.promote()
    assert read(lab, "west", partner, 16 * MIB) == at_the_cut
