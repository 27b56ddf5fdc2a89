"""No file on someone's disk says what the group is."""

import re
import shutil

import nbd
import pytest

from harness import BIN, Lab, run, wait_until


def without_the_last_host(lab: Lab) -> str:
    tables = re.split(r"(?m)^(?=\[)", lab.config.read_text())
    return "".join(table for table in tables if not re.search("east-1|mbx001", table))


def test_commands_go_by_the_nodes_file_until_the_group_has_accepted_one(lab):
    lab.up(volume_size="16MiB", no_start=True)
    lab.start("east")  # Without the west, no config is accepted.
    wait_until(lambda: "epoch 1" in lab.log("east-0"), "east-0 to run")
    exports = lab.exports("east")
    lab.config.write_text(without_the_last_host(lab))
    assert lab.exports("east") == exports


def test_a_switchover_on_an_older_file_takes_every_host_along(lab):
    lab.up(volume_size="16MiB")
    volumes = list(lab.exports("east"))
    for volume in volumes:
        lab.connect("east", volume).pwrite(b"mail", 0)
    lab.config.write_text(without_the_last_host(lab))
    lab.tidemark("switchover", site="west", yes=True)
    assert all(lab.connect("west", volume).pread(4, 0) == b"mail" for volume in volumes)


def test_disks_without_a_config_refuse_another_first_source(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    lab.wait_until_replicated()
    lab.kill("east", "west")
    for stored in lab.dir.glob("data/*/config"):
        stored.unlink()
    lab.config.write_text(
        lab.config.read_text().replace('first_source = "east"', 'first_source = "west"'))
    (lab.dir / "data/west-0/trust-this-folder").touch()  # Nobody is up to vouch for it.
    lab.start("west-0")
    wait_until(lambda: "first_source is east" in lab.log("west-0"), "the refusal")


def test_renewal_keeps_what_the_operator_has_edited(group):
    group.init()
    beside, operators = group.dir / "cluster.toml", group.dir / "operator" / "cluster.toml"
    beside.write_text(beside.read_text() + "# Copied.\n")
    run(BIN / "tidemark", "certs", "renew", dir=group.dir)
    assert operators.read_text() == beside.read_text()

    edited = operators.read_text() + '[history]\nwindow = "1 h"\n'
    operators.write_text(edited)
    beside.touch()
    refused = run(BIN / "tidemark", "certs", "renew", dir=group.dir, check=False)
    assert refused.returncode == 1 and "has edits" in refused.stderr
    assert operators.read_text() == edited


def test_a_replicated_shard_does_not_serve_with_replication_off(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    lab.connect("east", "db000.log").pwrite(b"mail", 0)
    lab.wait_until_replicated()
    uri, usual = lab.exports("east")["db000.log"], lab.config.read_text()
    lab.stop("east-0")
    lab.config.write_text(usual.replace("enabled = true", "enabled = false"))
    lab.start("east-0")
    wait_until(lambda: "it has been replicated" in lab.log("east-0"), "the refusal")
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(uri)

    lab.stop("east-0")
    lab.config.write_text(usual)
    lab.start("east-0")
    lab.wait_for_status("east", serving=True)
    assert lab.connect("east", "db000.log").pread(4, 0) == b"mail"


@pytest.mark.parametrize("keeps_its_config", [False, True])
def test_an_empty_disk_does_not_serve_with_replication_off(lab, keeps_its_config):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    lab.connect("east", "db000.log").pwrite(b"mail", 0)
    lab.wait_until_replicated()
    uri, folder = lab.exports("east")["db000.log"], lab.dir / "data/east-0"
    lab.stop("east-0")
    shutil.rmtree(folder / "shards") if keeps_its_config else lab.wipe("east-0")
    lab.config.write_text(lab.config.read_text().replace("enabled = true", "enabled = false"))
    lab.start("east-0")
    wait_until(lambda: "has been replicated" in lab.log("east-0"), "the refusal")
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(uri)


def test_an_empty_disk_with_replication_off_takes_no_silence_for_a_first_start(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    uri, folder = lab.exports("east")["db000.log"], lab.dir / "data/east-0"

    def serves() -> bool:
        return run("nbdinfo", "--size", uri, check=False).returncode == 0
    lab.kill("east", "west-0")
    lab.wipe("east-0")
    lab.config.write_text(lab.config.read_text().replace("enabled = true", "enabled = false"))
    lab.start("east-0")
    wait_until(lambda: "never-replicated" in lab.log("east-0") or serves(), "its verdict")
    assert not serves()

    (folder / "never-replicated").touch()  # In error.
    wait_until(serves, "the operator's word to be taken")
    lab.config.write_text(lab.config.read_text().replace("enabled = false", "enabled = true"))
    lab.start("west-0")
    wait_until((folder / "config").exists, "it to hear of the group")
    assert "has been replicated" in lab.log("east-0") and not serves()


def test_a_volume_that_never_reached_the_standby_is_withheld(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    lab.wait_until_replicated()
    archive = lab.scratch / "archive"
    archive.write_bytes(b"mail" * (1 << 18))
    lab.isolate_source()
    lab.config.write_text(lab.config.read_text() + f"""
[[shards.mbx000.volumes]]
name = "archive"
size = "1MiB"
paths = {{ east-0 = "{archive}" }}
""")
    lab.tidemark("reload", site="east")
    lab.kill("east")
    assert "will be withheld: archive." in lab.promote().stdout
    lab.stop("west-0")
    lab.start("west-0")
    lab.confirm("west")
    lab.wait_for_status("west", serving=True)
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(lab.exports("west")["archive@stale"].replace("@stale", ""))


def test_a_database_whose_reload_never_reached_the_standby_is_withheld_and_carried_back(lab):
    lab.up(hosts=1, standby_nodes=1, volume_size="16MiB")
    lab.stop("west-0")
    lab.config.write_text(
        lab.config.read_text() + '\n[[shards.mbx000.volumes]]\nname = "archive"\nsize = "1MiB"\n')
    lab.tidemark("reload", site="east")
    lab.connect("east", "archive").pwrite(b"mail", 0)
    lab.kill("east")
    lab.start("west-0")
    lab.wait_for_status("west", promotable=True)
    assert "will be withheld: archive." in lab.promote().stdout
    lab.tidemark("reload", site="west")
    assert "archive@stale" in lab.exports("west") and "archive" not in lab.exports("west")

    lab.start("east")
    lab.wait_for_status("east", state="fenced")
    lab.tidemark("rejoin", site="east", yes=True)
    lab.tidemark("attach", site="west", yes=True)
    assert lab.connect("west", "archive").pread(4, 0) == b"mail"
