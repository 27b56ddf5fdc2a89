"""What Prometheus and a proxy learn from the nodes' HTTP ports."""

import json
import re
import socket
from contextlib import ExitStack
from pathlib import Path

from harness import Lab, wait_until
from steps import HTTP_PORT, fetch, small_lab, start_with_port

ALERTS = Path(__file__).parents[2] / "monitoring/alerts.yml"


def test_a_database_on_two_hosts_is_claimed_by_neither(lab: Lab) -> None:
    small_lab(lab, hosts=2, split=True, no_start=True)
    hosts = start_with_port(lab)
    lab.wait_for_status("east", serving=True)
    for node in "east-0", "east-1":
        assert wait_until(lambda: fetch(hosts[node], "/serves/db000")[0], "an answer") == 404


class Prometheus:
    def __init__(self, lab: Lab) -> None:
        """Starts the lab too."""
        targets = [f"{host}:{HTTP_PORT}" for host in start_with_port(lab).values()]
        settings = lab.scratch / "prometheus.yml"
        settings.write_text(json.dumps({
            "global": {"scrape_interval": "3s", "evaluation_interval": "1s"},
            "rule_files": [str(ALERTS)],
            "scrape_configs": [{"job_name": "tidemark",
                                "static_configs": [{"targets": targets}]}]}))
        lab.spawn("prometheus", "prometheus", f"--config.file={settings}",
                  "--web.listen-address=127.0.0.1:0", f"--storage.tsdb.path={lab.scratch}/series")
        self.port = int(wait_until(lambda: re.findall(r'"Listening on" address=127.0.0.1:(\d+)',
                                                      lab.log("prometheus")), "Prometheus")[0])
        wait_until(lambda: len(self.series("tidemark_node_info")) == len(targets), "scrapes")

    def series(self, name: str) -> list[dict[str, str]]:
        code, text = fetch("127.0.0.1", f"/api/v1/query?query={name}", self.port)
        assert code == 200, text
        return [one["metric"] for one in json.loads(text)["data"]["result"]]

    def has_alert(self, name: str, **labels: str) -> bool:
        labels["alertname"] = f"Tidemark{name}"
        return any(one.items() >= labels.items() for one in self.series("ALERTS"))

    def await_alert(self, name: str, **labels: str) -> None:
        wait_until(lambda: self.has_alert(name, **labels), f"{name} {labels}", timeout=120)


def test_alerts_fire_with_the_first_rack_of_each_site_lost(lab: Lab) -> None:
    small_lab(lab, hosts=4, racks=2, standby_nodes=4, no_start=True)
    prometheus = Prometheus(lab)
    lost = ["east-0", "east-1", "west-0", "west-1"]
    lab.kill(*lost)
    prometheus.await_alert("DatabasesDown", site="east", alertstate="firing")
    for node in lost:
        prometheus.await_alert("NodeSilent", member=node)
    prometheus.await_alert("Exposed", site="west")


def test_a_dead_source_site_raises_another_alert_than_a_dead_link(lab: Lab) -> None:
    small_lab(lab, hosts=2, no_start=True)
    prometheus = Prometheus(lab)
    lab.wait()
    lab.link("down")
    prometheus.await_alert("LinkDown")
    assert not prometheus.has_alert("SourceSiteDown", alertstate="firing")
    lab.kill("east")
    prometheus.await_alert("SourceSiteDown", site="east", severity="critical", alertstate="firing")
    assert not prometheus.has_alert("LinkDown")


def test_a_node_answers_two_proxies_checks_of_each_database(lab: Lab) -> None:
    """Each of 400 databases is checked twice, and all checks connect before any has asked."""
    def passes() -> bool:
        with ExitStack() as stack:
            checks = [stack.enter_context(socket.create_connection((host, HTTP_PORT), timeout=30))
                      for _ in range(800)]
            assert fetch(host, "/serves/db000")[0] == 200, "no answer within a check's 3 s"
            for check in checks:
                check.sendall(b"GET /serves/db000 HTTP/1.0\r\n\r\n")
            assert fetch(host, "/serves/db000")[0] == 200, "no answer behind the others"
            answers = [check.recv(1000) for check in checks]
        return all(b" 200 " in answer for answer in answers)

    def passes_unbroken() -> bool:
        try:
            return passes()
        except OSError as error:
            raise AssertionError(error) from error
    small_lab(lab, hosts=1, standby_nodes=1, no_start=True)
    host = start_with_port(lab)["east-0"]
    wait_until(passes_unbroken, "every check to pass")
