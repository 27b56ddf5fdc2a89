"""Dovecot 2.3, with mail in /srv/mail and indexes in /srv/index, set up as in examples/dovecot."""

import imaplib
import smtplib
import socket
from pathlib import Path

from harness import wait_until

from .machine import Machine

EXAMPLE = Path(__file__).parents[2] / "examples" / "dovecot" / "database.conf"


class UnixImap(imaplib.IMAP4):
    def _create_socket(self, timeout: float | None) -> socket.socket:
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(self.host)
        return connection


class Dovecot:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        machine.path("/srv/dovecot.conf").write_text(EXAMPLE.read_text().replace("/DATABASE", ""))
        machine.run("install", "-d", "-o", "nobody", "/srv/mail/users", "/srv/index/users")
        machine.run("sync", "--file-system", "/srv/mail", "/srv/index")
        machine.spawn("dovecot", "dovecot", "-F", "-c", "/srv/dovecot.conf")
        wait_until(machine.path("/srv/run/master.pid").exists, "Dovecot to start")

    def lmtp(self) -> smtplib.LMTP:
        return smtplib.LMTP(str(self._machine.path("/srv/run/lmtp")))

    def imap(self, user: str) -> imaplib.IMAP4:
        imap = UnixImap(str(self._machine.path("/srv/run/login/imap-socket")))
        imap.login(user, "example")
        return imap

    def inbox(self, user: str) -> list[bytes]:
        """Every message, in order, by IMAP."""
        with self.imap(user) as imap:
            assert imap.select("INBOX")[0] == "OK"
            outcome, parts = imap.uid("fetch", "1:*", "BODY.PEEK[]")
            assert outcome == "OK", parts
            return [part[1] for part in parts if isinstance(part, tuple)]

    def log(self) -> str:
        return self._machine.path("/srv/dovecot.log").read_text()
