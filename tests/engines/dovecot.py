"""Dovecot 2.3, with mail in /srv/mail and indexes in /srv/index, set up as docs/dovecot.md says."""

import imaplib
import re
import smtplib
import socket
from pathlib import Path

from harness import wait_until

from .machine import Machine

GUIDE = Path(__file__).parents[2] / "docs" / "dovecot.md"


class UnixImap(imaplib.IMAP4):
    def _create_socket(self, timeout: float | None) -> socket.socket:
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(self.host)
        return connection


class Dovecot:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        settings = re.search(r"```dovecot\n(.*?)```", GUIDE.read_text(), re.DOTALL)
        assert settings
        machine.path("/srv/dovecot.conf").write_text(settings[1])
        machine.run("install", "-d", "-o", "nobody", "/srv/mail/users", "/srv/index/users")
        machine.run("sync", "--file-system", "/srv/mail", "/srv/index")
        machine.spawn("dovecot", "dovecot", "-F", "-c", "/srv/dovecot.conf")
        wait_until(machine.path("/srv/run/master.pid").exists, "Dovecot to start")

    def lmtp(self) -> smtplib.LMTP:
        return smtplib.LMTP(str(self._machine.path("/srv/run/lmtp")))

    def inbox(self, user: str) -> list[bytes]:
        """Every message, in order, by IMAP."""
        with UnixImap(str(self._machine.path("/srv/run/login/imap-socket"))) as imap:
            imap.login(user, "example")
            assert imap.select("INBOX")[0] == "OK"
            outcome, parts = imap.uid("fetch", "1:*", "BODY.PEEK[]")
            assert outcome == "OK", parts
            return [part[1] for part in parts if isinstance(part, tuple)]

    def log(self) -> str:
        return self._machine.path("/srv/dovecot.log").read_text()
