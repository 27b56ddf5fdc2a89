"""Dovecot and PostgreSQL follow their shard between two hosts, and haproxy follows Dovecot."""

import imaplib
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from tempfile import mkdtemp
from typing import Iterator

import pytest

from guest import Guest
from harness import BIN, Lab, run, wait_until
from harness.programs import words
from mail_host import EXAMPLE, install_dovecot, make_file_systems, map_on_hosts
from postgresql_host import POSTGRESQL, install_postgresql, make_postgresql_images
from steps import edit

IMAP_PORT = 14300
PSQL = f"{POSTGRESQL}/psql -U postgres -Atc"


@pytest.fixture
def hosts() -> Iterator[dict[str, Guest]]:
    with ExitStack() as stack:
        yield {node: stack.enter_context(closing(Guest(Path(mkdtemp(prefix="tidemark-")))))
               for node in ("east-0", "east-1")}


def loopback_for(lab: Lab, node: str) -> str:
    """An address that no other lab uses."""
    return "127." + lab.members()[node]["address"].split(".", 1)[1]


def start_hosts(lab: Lab, hosts: dict[str, Guest]) -> None:
    """Shard mbx000 has Dovecot's db000 and PostgreSQL's db003."""
    lab.up(hosts=3, standby_nodes=1, databases=4, volume_size="64MiB", no_start=True,
           set="replication.source_copies=2")
    text = lab.config.read_text()
    for node in hosts:
        address = lab.members()[node]["address"]
        text = text.replace(f"[nodes.{node}]", f'[nodes.{node}]\nhttp_address = "{address}:7403"')
    lab.config.write_text(text)
    map_on_hosts(lab, hosts)
    make_file_systems(lab)
    make_postgresql_images(lab.scratch)
    for name in "log", "data":
        run("nbdcopy", lab.scratch / f"{name}.img", lab.exports("east")[f"db003.{name}"])

    def boot(node: str) -> None:
        install_dovecot(hosts[node])
        install_postgresql(hosts[node], "db003")
        hosts[node].add_file("/etc/dovecot/ports/db000.conf",
                             (EXAMPLE / "ports" / "db000.conf").read_text())
        hosts[node].boot(listens_at=(loopback_for(lab, node), IMAP_PORT))
    with ThreadPoolExecutor() as pool:
        list(pool.map(boot, hosts))


def start_proxy(lab: Lab, nodes: list[str]) -> str:
    address = loopback_for(lab, "east-2")
    text = (EXAMPLE / "haproxy.cfg").read_text().replace(" :143\n", f" {address}:{IMAP_PORT}\n")
    for node in nodes:
        host = loopback_for(lab, node)
        # The node runs outside its host, so its port has to be brought there.
        text = text.replace(f"{node}.example.org", host) + (
            f"listen {node}\n bind {host}:7403\n"
            f" server node {lab.members()[node]['address']}:7403\n")
    (lab.scratch / "haproxy.cfg").write_text(text)
    lab.spawn("haproxy", "haproxy", "-db", "-n", 100, "-f", lab.scratch / "haproxy.cfg")
    return address


def log_in(proxy: str) -> imaplib.IMAP4:
    def attempt() -> imaplib.IMAP4:
        try:
            client = imaplib.IMAP4(proxy, IMAP_PORT, timeout=120)
            client.login("ann", "example")
            return client
        except (OSError, imaplib.IMAP4.error) as error:
            raise AssertionError(error) from error
    return wait_until(attempt, "mail to be served", timeout=240)


def restart_mapper_while_an_engine_stops(lab: Lab, host: Guest) -> None:
    host.run(f"""systemd-run -p Requires=mail-volumes@db000.service \\
          -p After=mail-volumes@db000.service -p TimeoutStopSec=infinity \\
          -p 'ExecStop=sh -c "until test -e /run/go; do sleep 1; done"' sleep infinity
        systemctl stop map-east-0
        tidemark unmap db000 --yes --config {lab.config} --name east-0 &>/run/said
        systemctl start map-east-0""")
    for _ in range(2):  # Each round begins by removing such a link.
        host.run("ln -s /dev/nbd99 /dev/tidemark/stale")
        host.wait_for("[[ ! -L /dev/tidemark/stale ]]")
    host.run("test ! -L /dev/tidemark/db000.log; touch /run/go")
    host.wait_for("systemctl is-active dovecot@db000")


def change_the_port(lab: Lab, host: Guest) -> None:
    members = lab.members()
    old, new = (f"{members['east-0']['address']}:{port}" for port in (7400, 7410))
    lab.stop("east-0")
    edit(lab, old, new)
    lab.tidemark("reload", site="east", yes=True)
    host.run(f"sed -i s/{old}/{new}/ {lab.config}")
    # The lab's own `start` would wait for the old port.
    lab.spawn("east-0", *words("nsenter", "--net", f"--target={members['east-2']['pid']}",
                               BIN / "tidemark", "node", config=lab.config, name="east-0"))


def test_mail_follows_a_move_and_the_loss_of_a_host(lab: Lab, hosts: dict[str, Guest]) -> None:
    start_hosts(lab, hosts)
    proxy = start_proxy(lab, list(hosts))
    saved: list[str] = []

    def save_on(node: str, word: str) -> None:
        hosts[node].wait_for("systemctl is-active pg@db003 && systemctl is-active dovecot@db000")
        saved.append(word)
        hosts[node].run(f"{PSQL} 'create table if not exists mail (id serial, word text)'"
                        f" -c \"insert into mail (word) values ('{word}')\"")
        assert hosts[node].run(f"{PSQL} 'select word from mail order by id'").split() == saved
        with log_in(proxy) as client:
            assert client.append("INBOX", "", "", f"Subject: {word}\n\nHello\n".encode())[0] == "OK"
            client.select()
            assert re.findall(r"Subject: (\w+)", str(client.fetch("1:*", "BODY[]"))) == saved

    save_on("east-0", "first")
    lab.wait_until_movable()
    lab.tidemark("move", "east-0", site="east", yes=True)
    assert hosts["east-0"].attempt("systemctl is-active pg@db003 dovecot@db000")[0] != 0
    save_on("east-1", "second")
    for host in hosts.values():
        assert not re.search("I/O error|EXT4-fs error|recovery complete", host.run("dmesg"))
        assert "not properly shut down" not in host.console()

    # Its mapper lives on, and must hear of the handover from the others. The standby cannot.
    lab.wait_until_movable()
    downs = lab.log("haproxy").count("db000/east-1 is DOWN")
    lab.isolate_source()
    lab.wipe("east-1")
    wait_until(lambda: lab.log("haproxy").count("db000/east-1 is DOWN") > downs, "the proxy")
    save_on("east-0", "third")
    hosts["east-1"].wait_for("[[ ! -L /dev/tidemark/db000.log ]]")
    hosts["east-1"].wait_for("! systemctl is-active pg@db003 dovecot@db000")
    lab.link("up")
    lab.start("east-1")

    restart_mapper_while_an_engine_stops(lab, hosts["east-0"])
    change_the_port(lab, hosts["east-0"])
    save_on("east-0", "fourth")
