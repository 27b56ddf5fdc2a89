"""A node whose disk hangs goes on answering, whatever it is asked to do meanwhile."""

from harness import BIN, wait_until
from hosts.test_takeover import (HOSTS, assert_a_failover_loses_nothing, end_load, host_number,
                                 needless_stand_ins, start_under_load)


def test_a_new_config_does_not_silence_it(lab):
    load = start_under_load(lab, disks="ext4", disk_size="512MiB", journal_size="16MiB")
    nodes = [f"east-{number}" for number in range(HOSTS)]
    victim = nodes.pop(host_number(lab, 2))
    edited = lab.dir / "edited.toml"
    edited.write_text(lab.config.read_text().replace(
        "[replication]", '[replication]\nbandwidth_cap = "200 MB/s"'))

    lab.slow(victim, disk="hung")
    reload = lab.spawn("reload", BIN / "tidemark", "reload", "--site", "east", "--config", edited)
    wait_until(lambda: reload.poll() is not None
               or all("group's config 2" in lab.log(node) for node in nodes), "the new config")
    wait_until(lambda: f"{victim}: its disk hangs" in lab.status("east")["problems"],
               "the node to say that its disk hangs", timeout=20)
    assert needless_stand_ins(lab) == []

    lab.slow(victim)
    assert reload.wait() == 0, lab.log("reload")
    end_load(lab, load)
    assert_a_failover_loses_nothing(lab)
