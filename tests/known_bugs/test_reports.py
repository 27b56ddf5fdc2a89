"""Open bugs in which the product says that all is well, or that work was done."""

import json
import os
import re
import socket
import subprocess
import time
from pathlib import Path

from drills import write_and_replicate
from expected import may_show, promise, shows
from harness import BIN, Lab, run, wait_until
from harness.programs import words
from steps import (HTTP_PORT, LOCAL_COPIES, MAIL, MIB, comes_true, fetch, is_served_by, small_lab,
                   start_with_port)

ALERTS = Path(__file__).parents[2] / "monitoring/alerts.yml"


@shows("N20: damage in a local copy reaches neither status nor the metrics.")
def test_damage_in_a_local_copy_is_reported(lab: Lab) -> None:
    small_lab(lab, journal_size="1MiB", set=LOCAL_COPIES)
    data, client = os.urandom(8 * MIB), lab.connect("east", "db000.data")
    for at in range(0, len(data), MIB // 16):
        client.pwrite(data[at:at + MIB // 16], at)
        time.sleep(0.02)
    copy = lab.volume_file("east-1", "mbx000", "db000.data")
    wait_until(lambda: copy.read_bytes().startswith(data), "the local copy to have the data")
    time.sleep(3)
    with copy.open("r+b", buffering=0) as file:
        for at in range(0, 20 * 8192, 8192):
            os.pwrite(file.fileno(), b"rot!", at + 2048)
            client.pwrite(b"m" * 512, at)  # Each copy then looks at the rest of the block.
    wait_until(lambda: re.search("bad block|checksum|mend", lab.log("east-1")), "it to be noticed")
    with promise():
        wait_until(lambda: lab.status("east")["bad_blocks_found"], "status to count it", 10)


@shows("N21: status promises a handover, and a third failure within 10 minutes gets none.")
def test_a_third_lost_host_is_handed_over_if_status_said_so(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    for old, new in ("east-0", "east-1"), ("east-1", "east-0"):
        lab.wait_until_movable()
        lab.wait_for_status("east", mirrored_shards=3)
        lab.kill(old)
        wait_until(lambda: is_served_by(lab, new), "the handover")
        lab.start(old)
    is_promised = comes_true(lambda: lab.status("east")["shards"]["mbx000"]["can_hand_over"], 60)
    lab.kill("east-0")
    with promise():
        assert not is_promised or comes_true(lambda: is_served_by(lab, "east-1"), 25)


@may_show("N98: status promises a handover before the shard has mirrors.")
def test_an_heir_that_dies_at_once_is_handed_over_if_status_said_so(lab: Lab) -> None:
    small_lab(lab, set=LOCAL_COPIES)
    lab.wait_until_movable()
    lab.kill("east-0")
    wait_until(lambda: is_served_by(lab, "east-1"), "the handover")
    lab.start("east-0")
    lab.wait_until_movable()
    lab.kill("east-1")
    with promise():
        assert comes_true(lambda: is_served_by(lab, "east-0"), 25)


@shows("N55: a mirror with a full disk still counts, so a promised handover does not happen.")
def test_a_full_mirror_bars_no_handover_that_status_promised(lab: Lab) -> None:
    small_lab(lab, hosts=4, disks="ext4", disk_size="400MiB", set=LOCAL_COPIES)
    write_and_replicate(lab, MAIL)
    lab.wait_until_movable()
    lab.fill("east-2")
    time.sleep(15)
    is_promised = comes_true(lambda: lab.status("east")["shards"]["mbx000"]["can_hand_over"], 10)
    lab.power_cut("east-0")
    with promise():
        assert not is_promised or comes_true(lambda: is_served_by(lab, "east-1"), 25)


@shows("N23: losing the first rack silences the site's alerts.")
def test_alerts_fire_with_the_first_rack_lost(lab: Lab) -> None:
    small_lab(lab, hosts=6, racks=3, standby_nodes=3, no_start=True)
    targets = [f"{host}:{HTTP_PORT}" for host in start_with_port(lab).values()]
    settings = lab.scratch / "prometheus.yml"
    settings.write_text(json.dumps({
        "global": {"scrape_interval": "3s", "evaluation_interval": "3s"},
        "rule_files": [str(ALERTS)],
        "scrape_configs": [{"job_name": "tidemark", "static_configs": [{"targets": targets}]}]}))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    lab.spawn("prometheus", "prometheus", f"--config.file={settings}",
              f"--web.listen-address=127.0.0.1:{port}", f"--storage.tsdb.path={lab.scratch}/series")

    def query(name: str) -> str:
        return fetch("127.0.0.1", f"/api/v1/query?query={name}", port)[1]
    wait_until(lambda: query("tidemark_node_info").count('"metric"') == len(targets), "scrapes")
    lab.kill("east-0", "east-1")
    wait_until(lambda: lab.status("east")["unserved_databases"], "databases to be down")
    with promise():
        wait_until(lambda: "TidemarkDatabasesDown" in query("ALERTS"), "the alert to be due", 30)


@shows("N24: with the whole source dead, the standby lists no database as down.")
def test_the_standby_does_not_call_a_dead_sources_databases_served(lab: Lab) -> None:
    small_lab(lab)
    lab.kill("east")
    time.sleep(15)
    said = lab.tidemark("status", "--check", site="west", json=True, check=False)
    with promise():
        assert said.returncode in (2, 3) and json.loads(said.stdout)["unserved_databases"] != []


@shows("N26: exports exits with 0 and wrong URIs while a node is down.")
def test_exports_lists_no_wrong_uri_while_a_node_is_down(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.tidemark("snapshot", "create", "good", site="west")
    write_and_replicate(lab, MAIL)
    lab.tidemark("rollback", "db000", site="east", to="good", yes=True)
    right = lab.tidemark("exports", site="east").stdout
    lab.stop("east-0")
    listed = lab.tidemark("exports", site="east", check=False)
    with promise():
        assert listed.returncode != 0 or listed.stdout == right


@shows("N26: config and exports exit with 0 when their output is lost.")
def test_a_command_whose_output_is_lost_fails(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    with open("/dev/full", "w") as full, promise():
        for verb in "config", "exports":
            line = words(BIN / "tidemark", verb, config=lab.config, site="east")
            assert subprocess.run(line, stdout=full).returncode != 0


@shows("N27: doctor passes a host by an outdated config.")
def test_doctor_checks_the_config_that_the_group_runs_on(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    on_host, adopted = lab.dir / "on-host.toml", lab.scratch / "box.img"
    on_host.write_text(lab.config.read_text())
    adopted.write_bytes(bytes(2 * MIB))
    with lab.config.open("a") as config:
        config.write('\n[[shards.mbx000.volumes]]\nname = "box"\nsize = "2MiB"\n'
                     f'paths = {{ east-0 = "{adopted}" }}\n')
    lab.tidemark("reload", site="east")
    adopted.rename(lab.scratch / "elsewhere.img")
    said = run(BIN / "tidemark", "doctor", config=on_host, name="east-0", check=False)
    assert "ok" in said.stdout, said.stderr
    with promise():
        assert "box" in said.stdout + said.stderr
