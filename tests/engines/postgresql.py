"""PostgreSQL 15, with its WAL in /srv/wal and its data in /srv/data."""

import re
import struct
import subprocess

from harness.programs import Finished

from .machine import Machine

PROGRAMS = "/usr/lib/postgresql/15/bin"
AS_POSTGRES = ["runuser", "-u", "postgres", "--", "env", "PGHOST=/srv/run", "PGCTLTIMEOUT=300"]
DATA = "/srv/data/pg"
PAGE_BYTES = 8192
SETTINGS = """
listen_addresses = ''
unix_socket_directories = '/srv/run'
dynamic_shared_memory_type = sysv
"""
# Pages leave for the disk at once, so that a WAL that is a little behind them shows.
EAGER_SETTINGS = """
shared_buffers = 512kB
backend_flush_after = 8kB
autovacuum = off
"""


class PostgreSQL:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        machine.run("install", "-d", "-o", "postgres", "/srv/run")

    def run(self, program: str, *arguments: object, check: bool = True) -> Finished:
        return self._machine.run(*AS_POSTGRES, f"{PROGRAMS}/{program}", *arguments, check=check)

    def number(self, query: str) -> int:
        return int(self.run("psql", "-Atc", query).stdout)

    def initialize(self, more_settings: str) -> None:
        """Starts a new, empty cluster."""
        self._machine.run("install", "-d", "-o", "postgres", "-m", "700", DATA, "/srv/wal/pg")
        self.run("initdb", "--no-sync", "-A", "trust", "-k", "-D", DATA, "-X", "/srv/wal/pg")
        with self._machine.path(f"{DATA}/postgresql.conf").open("a") as settings:
            settings.write(SETTINGS + more_settings)
        self.start()

    def create(self) -> None:
        """Starts a new cluster with pgbench's tables, all of it on disk."""
        self.initialize(EAGER_SETTINGS)
        self.run("pgbench", "--initialize", "--quiet")
        self.run("psql", "-c", "checkpoint")
        self._machine.run("sync", "--file-system", "/srv/wal", "/srv/data")

    def start(self) -> None:
        # After a crash, its pid may be that of another process on this machine.
        self._machine.path(f"{DATA}/postmaster.pid").unlink(missing_ok=True)
        started = self.run("pg_ctl", "-D", DATA, "-l", "/srv/run/log", "start", check=False)
        assert started.returncode == 0, self._machine.path("/srv/run/log").read_text()

    def start_pgbench(self, *options: str) -> subprocess.Popen[bytes]:
        return self._machine.spawn("pgbench", *AS_POSTGRES, f"{PROGRAMS}/pgbench", "--no-vacuum",
                                   "--client=4", "--time=600", *options)

    def recover(self) -> list[str]:
        """Starts after a crash, and names the checks that fail. Starting alone proves little:
        PostgreSQL does not notice pages that are ahead of its WAL."""
        newest_page = self._highest_page_lsn()
        self.start()
        end = re.search(r"REDO location: +(\w+)/(\w+)", self.run("pg_controldata", DATA).stdout)
        assert end and newest_page > 0
        amcheck = self.run("pg_amcheck", "--install-missing", "--heapallindexed", "postgres",
                           check=False)
        passed = {"page LSN": newest_page <= int(end[1], 16) << 32 | int(end[2], 16),
                  "pg_amcheck": amcheck.returncode == 0}
        return [name for name, ok in passed.items() if not ok]

    def _highest_page_lsn(self) -> int:
        highest = 0
        for pattern in ("base/*/[0-9]*", "global/[0-9]*"):
            for file in self._machine.path(DATA).glob(pattern):
                pages = file.read_bytes()
                for at in range(0, len(pages), PAGE_BYTES):
                    high, low = struct.unpack_from("<II", pages, at)
                    highest = max(highest, high << 32 | low)
        return highest
