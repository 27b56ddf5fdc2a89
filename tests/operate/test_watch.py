"""Metrics, alerts and the status page, with a real Prometheus and a real browser."""

import http.client
import json
import os
import re
import socket
import subprocess
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path

import nbd
import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import BIN, run, wait_until

MONITORING = Path(__file__).resolve().parents[2] / "monitoring"
NODES = ["east-0", "east-1", "east-2", "west-0", "west-1"]
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def up(lab, **options):
    """Gives each node's host and HTTP port. A site's nodes share a network namespace."""
    ports = {node: 9400 + index for index, node in enumerate(NODES)}
    settings = [f"nodes.{node}.http_address=0.0.0.0:{port}" for node, port in ports.items()]
    lab.up(hosts=3, set=["replication.mirrors=on", *settings], **options)
    members = lab.members()
    return {node: (members[node]["address"], port) for node, port in ports.items()}


def get(address, path):
    try:
        with DIRECT.open(f"http://{address[0]}:{address[1]}{path}", timeout=30) as response:
            return response.read().decode()
    except (OSError, http.client.HTTPException) as error:  # Also a reset during the answer.
        raise AssertionError(f"{path}: {error}") from error


def metric(address, name):
    found = re.search(rf"^tidemark_{name}{{.*}} (\S+)$", get(address, "/metrics"), re.MULTILINE)
    return found and float(found[1])


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update", "no-proxy-server",
                 f"user-data-dir={tmp_path}", *(["no-sandbox"] if os.geteuid() == 0 else [])]:
        options.add_argument("--" + flag)
    with webdriver.Chrome(service=Service("chromedriver"), options=options) as driver:
        yield driver


def test_rules_pass_their_unit_tests():
    run("promtool", "check", "config", MONITORING / "prometheus.yml")
    run("promtool", "test", "rules", MONITORING / "alerts_test.yml")


def test_each_alert_links_to_a_section_of_the_runbook():
    rules = (MONITORING / "alerts.yml").read_text()
    linked = re.findall(r"runbook_url: \S+/runbook.md#(\S+)", rules)
    runbook = (MONITORING.parent / "docs" / "runbook.md").read_text()
    assert len(linked) == rules.count("- alert:")
    assert set(linked) <= set(re.findall(r"^### (.*)", runbook, re.M))


def test_only_lookouts_give_the_site_and_an_unknown_lag_is_left_out(lab):
    nodes = up(lab)
    for node in "east-0", "east-1", "west-0", "west-1":
        assert wait_until(lambda: metric(nodes[node], "site_lag_seconds"), "a lag") > 0
    wait_until(lambda: json.loads(get(nodes["east-2"], "/page.json"))["outlook"], "the page")
    assert "tidemark_site_" not in get(nodes["east-2"], "/metrics")
    for address in nodes.values():
        subprocess.run(["promtool", "check", "metrics"], input=get(address, "/metrics"), text=True,
                       check=True)

    lab.wipe("west-0", "west-1")
    lab.link("down")
    lab.start("west-0", "west-1")
    wait_until(lambda: metric(nodes["west-0"], "site_promotable") == 0, "no image")
    assert metric(nodes["west-0"], "site_lag_seconds") is None


def test_reads_writes_errors_and_clients_are_counted_and_logged(lab):
    address = up(lab)["east-0"]
    client = lab.connect("east", "db000.log")
    for _ in range(26):
        client.pwrite(b"m" * 1000, 0)
    client.trim(4096, 4096)
    client.pread(512, 0)
    client.flush()
    client.set_strict_mode(0)
    with pytest.raises(nbd.Error):
        client.pread(512, client.get_size())

    def figures():
        found = re.findall(r'^tidemark_volume_(\w+){.*volume="db000.log"} (\S+)$',
                           get(address, "/metrics"), re.MULTILINE)
        return {name: float(value) for name, value in found}
    expected = {"reads_total": 1, "read_bytes_total": 512, "writes_total": 27,
                "written_bytes_total": 26_000, "errors_total": 1, "clients": 1}
    wait_until(lambda: figures() == expected, f"{expected}")
    assert metric(address, "node_write_seconds_count") == 3
    assert metric(address, "node_read_seconds_sum") > 0

    client.shutdown()
    wait_until(lambda: "the last clients have left db000.log" in lab.log("east-0"), "the log")
    for end in lab.stop, lab.kill:
        end("east-0")
        lab.start("east-0")
        lab.wait_for_status("east", serving=True)
    lives = ["starts", "stopped", "starts", "starts, after a crash"]
    wait_until(lambda: re.findall(r"east-0: (?:Tidemark \S+ )?(stopped|starts(?:, after a crash)?)",
                                  lab.log("east-0")) == lives, f"{lives}")


def test_the_standbys_page_does_not_call_a_host_down_that_only_it_cannot_reach(lab):
    nodes = up(lab)
    lab.part(["east-1"], ["west-0", "west-1"])

    def headline_without(*silent):
        outlook = json.loads(get(nodes["west-0"], "/page.json"))["outlook"]
        assert outlook and len(outlook["sites"]) == 2
        hosts = outlook["sites"][1]["hosts"]
        assert tuple(host["name"] for host in hosts if host["condition"] == "silent") == silent
        return outlook["headline"]
    assert "but NOT" not in wait_until(lambda: headline_without("east-1"), "east-1 to be silent")


def test_a_dead_hosts_databases_are_counted_as_down(lab):
    nodes = up(lab)

    def counts():
        return {metric(nodes[node], "site_unserved_databases") for node in ("east-0", "east-1")}
    wait_until(lambda: counts() == {0}, "every database to be served")
    lab.kill("east-2")
    wait_until(lambda: all(counts()), "the databases of east-2")


def test_bad_and_idle_clients_keep_no_scrape_out(lab):
    address = up(lab)["east-0"]

    def status_of(request):
        with socket.create_connection(address, timeout=30) as client:
            client.sendall(request)
            return client.makefile("rb").readline().split()[1]
    assert status_of(b"POST /metrics HTTP/1.1\r\n\r\n") == b"405"
    assert status_of(b"GET /cluster.toml HTTP/1.1\r\n\r\n") == b"404"
    assert status_of(b"\x00\xff nonsense\r\n\r\n") == b"400"
    assert status_of(b"GET / HTTP/1.1\r\nX: " + b"x" * 9000 + b"\r\n\r\n") == b"400"
    assert status_of(b"HEAD /metrics?x=1 HTTP/1.1\r\n\r\n") == b"200"

    descriptors = Path(f"/proc/{lab.members()['east-0']['pid']}/fd")
    before = len(os.listdir(descriptors))
    with ExitStack() as idle:
        for _ in range(200):
            idle.enter_context(socket.create_connection(address))
        assert metric(address, "node_info") == 1
        assert len(os.listdir(descriptors)) < before + 100


def test_a_scrape_outlasts_a_change_of_config(lab):
    address = up(lab)["east-0"]
    edited = lab.scratch / "edited.toml"
    edited.write_text(lab.config.read_text().replace('mirrors = "on"', 'mirrors = "off"'))
    # The server closes a connection after 10 s, so each one here lives for only a moment.
    reload = subprocess.Popen([BIN / "tidemark", "reload", "--site", "east", "--config", edited])
    while reload.poll() is None:
        with socket.create_connection(address, timeout=30) as client:
            assert metric(address, "node_info") == 1
            client.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
            assert client.makefile("rb").readline().split()[1] == b"200"
    assert reload.returncode == 0
    wait_until(lambda: "runs on the group's config 2" in lab.log("east-0"), "the new config")


def test_real_prometheus_fills_the_dashboard_and_raises_alerts(lab):
    nodes = up(lab, bandwidth_cap="200kB/s")
    config = lab.scratch / "prometheus.yml"
    config.write_text(json.dumps({
        "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
        "rule_files": [str(MONITORING / "alerts.yml")],
        "scrape_configs": [{"job_name": "tidemark", "static_configs": [
            {"targets": [f"{host}:{port}" for host, port in nodes.values()]}]}]}))
    lab.spawn("prometheus", "prometheus", f"--config.file={config}",
              f"--storage.tsdb.path={lab.scratch}/tsdb", "--web.listen-address=127.0.0.1:0")
    port = wait_until(lambda: re.findall(r'"Listening on" address=127.0.0.1:(\d+)',
                                         lab.log("prometheus")), "Prometheus")[0]

    def query(text):
        answer = get(("127.0.0.1", port), "/api/v1/query?query=" + urllib.parse.quote(text))
        return json.loads(answer)["data"]["result"]

    def firing():
        return {alert["metric"]["alertname"] for alert in query('ALERTS{alertstate="firing"}')}

    wait_until(lambda: len(query("tidemark_site_lag_seconds")) == 4, "every lookout")
    assert firing() == set()

    lab.connect("east", "db000.data").pwrite(os.urandom(16 << 20), 0)
    for panel in json.loads((MONITORING / "grafana.json").read_text())["panels"]:
        for target in panel["targets"]:
            text = target["expr"].replace("$group", "lab").replace("$__rate_interval", "20s")
            wait_until(lambda: query(text), text)

    lab.kill("west")
    expected = {"TidemarkExporterDown", "TidemarkLagUnknown", "TidemarkLagHigh"}
    wait_until(lambda: firing() >= expected, f"{expected} to fire", timeout=120)


def test_page_follows_the_group_and_keeps_no_old_answer_on_show(lab, browser):
    host, port = up(lab, bandwidth_cap="1MB/s")["east-2"]
    browser.get(f"http://{host}:{port}/")

    def texts(selector):
        return browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)", selector)

    wait_until(lambda: texts(".host.well b") == NODES, "all hosts")
    assert "A failover now would lose at most" in texts("h1")[0]
    wait_until(lambda: texts("#shards td")[:2] == ["db000, db003", "east-0"], "the databases")
    wait_until(lambda: get((host, port), "/serves/db002"), "its own database")
    with pytest.raises(AssertionError, match="404"):
        get((host, port), "/serves/db000")
    wait_until(lambda: re.findall(r'_served{.*database="(\w+)"', get((host, port), "/metrics"))
               == ["db002", "db005"], "their metrics")

    lab.connect("east", "db000.data").pwrite(os.urandom(30 << 20), 0)
    wait_until(lambda: "left: the backlog shrinks" in texts("#backlog p")[0], "the time left")
    assert "capped at 1 MB/s" in texts("#link p")[0]
    wait_until(lambda: len(texts('svg .line[d^="M"]')) == 3, "three curves")

    lab.kill("west-1")
    wait_until(lambda: texts(".host.silent b") == ["west-1"], "the dead host")
    assert browser.get_log("browser") == []

    lab.pause("east-2")
    wait_until(lambda: texts("#lag strong") == ["unknown"], "an unknown lag")
    assert "does not answer" in texts("h1")[0]

    markup = "<img src=x><b>bold</b>"
    shown = browser.execute_script("""
        const text = arguments[0];
        const host = {name: text, condition: 'silent', notes: [text]};
        draw({health: 'OK', headline: text, state: text, lag: 1, slowest: text, backlog: 0,
              progress: text, wire: 0, shipped: 0, cap: 0, left_behind: [], problems: [text],
              exposures: [text], sites: [{name: text, role: text, hosts: [host]}],
              shards: [{name: text, node: text, home: text, databases: [text], handover: text}]},
             []);
        return [document.body.textContent.split(text).length - 1, document.images.length];
    """, markup)
    assert shown == [13, 0]


def test_logs_warn_of_an_outage_but_not_of_a_start(lab):
    up(lab)
    lab.load(rate=200, duration="2s")
    assert not any("shipping" in lab.log(node) for node in NODES)
    lab.link("down")
    wait_until(lambda: "not shipping" in lab.log("east-0"), "a warning")
    lab.link("up")
    wait_until(lambda: re.search("shipping to .* again", lab.log("east-0")), "the all-clear")
