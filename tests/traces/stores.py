"""Three ways to keep mail, each with its log on one volume and its data on the other."""

from typing import Any, Callable, Protocol

import psycopg2  # type: ignore[import]
import pymysql  # type: ignore[import]
from engines import Dovecot, Machine, PostgreSQL
from harness import wait_until

from .mail import Message

SCHEMA = """
create table mailboxes (id int primary key, messages int default 0, changes int default 0)
create table messages (id int primary key, mailbox int, folder int, flags int, subject text)
create index by_folder on messages (mailbox, folder, id)
create table parts (message int, part int, content {blob}, primary key (message, part))
"""


class Session(Protocol):
    def deliver(self, mailbox: int, number: int, message: Message) -> None: ...
    def flag(self, mailbox: int, number: int, flags: int) -> None: ...
    def move(self, mailbox: int, number: int) -> None: ...
    def expunge(self, mailbox: int, number: int) -> None: ...


class SqlSession:
    def __init__(self, connection: Any, decodes: bool) -> None:
        self._connection = connection
        self._decodes = decodes

    def commit(self, *statements: tuple[Any, ...]) -> None:
        with self._connection.cursor() as cursor:
            for statement, *values in statements:
                cursor.execute(statement, values)
        self._connection.commit()

    def create(self, blob: str, mailboxes: int) -> None:
        self.commit(*((line,) for line in SCHEMA.format(blob=blob).strip().splitlines()),
                    *(("insert into mailboxes (id) values (%s)", i) for i in range(mailboxes)))

    def _change(self, mailbox: int, added: int, *statements: tuple[Any, ...]) -> None:
        self.commit(("update mailboxes set messages = messages + %s, changes = changes + 1 "
                     "where id = %s", added, mailbox), *statements)

    def deliver(self, mailbox: int, number: int, message: Message) -> None:
        attachment = message.attachment if self._decodes else message.encoded_attachment()
        parts = enumerate(filter(None, [message.head, message.text, attachment]))
        self._change(
            mailbox, 1,
            ("insert into messages values (%s, %s, 0, 0, %s)", number, mailbox, message.subject),
            *(("insert into parts values (%s, %s, %s)", number, *part) for part in parts))

    def flag(self, mailbox: int, number: int, flags: int) -> None:
        self._change(mailbox, 0, ("update messages set flags = %s where id = %s", flags, number))

    def move(self, mailbox: int, number: int) -> None:
        self._change(mailbox, 0, ("update messages set folder = 1 where id = %s", number))

    def expunge(self, mailbox: int, number: int) -> None:
        self._change(mailbox, -1, ("delete from messages where id = %s", number),
                     ("delete from parts where message = %s", number))


class DovecotSession:
    """Delivers by LMTP, and does the rest by IMAP. A mailbox belongs to one session."""

    def __init__(self, dovecot: Dovecot) -> None:
        self._dovecot = dovecot
        self._lmtp = dovecot.lmtp()
        self._imaps: dict[int, Any] = {}
        self._delivered: dict[int, int] = {}
        self._uids: dict[int, str] = {}

    def _ask(self, mailbox: int, command: str, number: int, *arguments: str) -> None:
        if mailbox not in self._imaps:
            self._imaps[mailbox] = imap = self._dovecot.imap(f"user{mailbox}")
            imap.create("Archive")
            imap.select("INBOX")
        self._imaps[mailbox].noop()
        assert self._imaps[mailbox].uid(command, self._uids[number], *arguments)[0] == "OK"

    def deliver(self, mailbox: int, number: int, message: Message) -> None:
        self._lmtp.sendmail("a@example.org", f"user{mailbox}", message.whole())
        self._delivered[mailbox] = self._delivered.get(mailbox, 0) + 1
        self._uids[number] = str(self._delivered[mailbox])

    def flag(self, mailbox: int, number: int, flags: int) -> None:
        self._ask(mailbox, "store", number, "FLAGS", f"(\\Seen label{flags})")

    def move(self, mailbox: int, number: int) -> None:
        self._ask(mailbox, "move", number, "Archive")

    def expunge(self, mailbox: int, number: int) -> None:
        self._ask(mailbox, "store", number, "+FLAGS", "(\\Deleted)")
        self._ask(mailbox, "expunge", number)


def start_postgresql(machine: Machine, mib: int, mailboxes: int) -> Callable[[], Session]:
    postgresql = PostgreSQL(machine)
    # It begins a checkpoint after max_wal_size / (1 + checkpoint_completion_target).
    postgresql.initialize(f"max_wal_size = {mib * 19 // 10}MB\nmin_wal_size = 32MB\n"
                          f"checkpoint_timeout = 1h\nshared_buffers = {max(128, 2 * mib)}MB\n"
                          "autovacuum_naptime = 10s\n")

    def connect() -> SqlSession:
        host = str(machine.path("/srv/run"))
        return SqlSession(psycopg2.connect(host=host, user="postgres"), decodes=False)

    connect().create("bytea", mailboxes)
    return connect


def start_innodb(machine: Machine, mib: int, mailboxes: int) -> Callable[[], Session]:
    """As near to Exchange's engine as it gets: large pages, written once, and no base64."""
    options = ["--no-defaults", "--user=root", "--datadir=/srv/data/db", "--innodb-page-size=32k",
               "--innodb-log-group-home-dir=/srv/wal", f"--innodb-log-file-size={mib}M",
               f"--innodb-buffer-pool-size={max(128, 2 * mib)}M", "--innodb-doublewrite=0"]
    machine.run("mariadb-install-db", *options)
    machine.spawn("mariadb", "mariadbd", *options, "--skip-networking", "--skip-grant-tables",
                  "--socket=/srv/socket", "--pid-file=/srv/mariadb.pid")
    wait_until(machine.path("/srv/socket").exists, "MariaDB to start")

    def connect() -> SqlSession:
        connection = pymysql.connect(unix_socket=str(machine.path("/srv/socket")), user="root",
                                     database="test", binary_prefix=True, init_command="set "
                                     "session transaction isolation level read committed")
        return SqlSession(connection, decodes=True)

    connect().create("longblob", mailboxes)
    return connect


def start_dovecot(machine: Machine, mib: int, mailboxes: int) -> Callable[[], Session]:
    dovecot = Dovecot(machine)
    return lambda: DovecotSession(dovecot)


# How each starts, and where it wants the log volume and the data volume.
ENGINES = {"postgresql": (start_postgresql, "wal", "data"),
           "innodb": (start_innodb, "wal", "data"),
           "dovecot": (start_dovecot, "index", "mail")}
