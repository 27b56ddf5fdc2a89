"""PostgreSQL loses the server of its log, while that of its data runs on.

Copy it to tests/ as test_lost_log.py, and run it with -rA. It prints what it finds.
"""

import time
from contextlib import closing
from pathlib import Path
from tempfile import mkdtemp
from typing import Callable

import pytest

from engines import Machine
from guest import Guest
from harness import Lab, run, wait_until
from mail_host import map_on_hosts
from postgresql_host import POSTGRESQL, POSTGRESQL_UNITS, make_postgresql_images
from clients.test_postgresql import DATA, WAL, await_transactions, postgresql_on


def lose_the_log(lab: Lab, wal: str, data: str, restarts: str, fail: Callable[[], object],
                 mend: Callable[[], object]) -> None:
    with Machine(lab) as machine:
        database = postgresql_on(machine, wal, data, fresh=True)
        database.create()
        database.run("psql", "-c", f"alter system set restart_after_crash = {restarts}",
                     "-c", "select pg_reload_conf()")
        database.start_pgbench()
        await_transactions(database, 1000)
        # So many pages that a replay of the log's last part must write some of them out.
        machine.path("/srv/run/wide.sql").write_text(
            "update pgbench_accounts set filler = 'x' where aid % 100 = :client_id")
        database.start_pgbench("--file=/srv/run/wide.sql")
        time.sleep(3)
        fail()
        time.sleep(8)
        machine.run("sync", "--file-system", "/srv/data")
        for line in machine.path("/srv/run/log").read_text().splitlines():
            if any(word in line for word in ("PANIC", "redo", "reinit", "fsync", "shut")):
                print("SAID", line)
    mend()
    with Machine(lab) as machine:
        failed = postgresql_on(machine, wal, data).recover()
        print("SAID later", [line for line in machine.path("/srv/run/log").read_text().splitlines()
                             if "redo done" in line])
        print("SAID restarts", restarts, "failed checks", failed)


@pytest.mark.parametrize("restarts", ["on"] * 6 + ["off"] * 3)
def test_on_tidemark(lab: Lab, restarts: str) -> None:
    lab.up(split=True, databases=1, disks="ext4")
    east = lab.exports("east")

    def mend() -> None:
        lab.start("east-0")
        lab.wait_for_status("east", serving=True)
    assert "east-0" in east[WAL]
    lose_the_log(lab, east[WAL], east[DATA], restarts, lambda: lab.power_cut("east-0"), mend)


@pytest.mark.parametrize("restarts", ["on"] * 6 + ["off"] * 3)
def test_on_nbdkit(lab: Lab, restarts: str) -> None:
    def serve(name: str) -> Callable[[], None]:
        run("truncate", "--size=1G", lab.scratch / name)
        (lab.scratch / f"{name}.sock").unlink(missing_ok=True)
        server = lab.spawn(name, "nbdkit", "-f", "-U", lab.scratch / f"{name}.sock",
                           "--filter=delay", "file", lab.scratch / name, "wdelay=1ms")
        wait_until((lab.scratch / f"{name}.sock").exists, "nbdkit")
        return server.kill
    lab.up(hosts=1, no_start=True)
    serve("data")
    wal, data = (f"nbd+unix://?socket={lab.scratch}/{name}.sock" for name in ("wal", "data"))
    lose_the_log(lab, wal, data, restarts, serve("wal"), lambda: serve("wal"))


def test_on_mapped_devices(lab: Lab) -> None:
    """One guest has the mappers of both nodes."""
    with closing(Guest(Path(mkdtemp(prefix="tidemark-")))) as guest:
        lab.up(split=True, databases=1, disks="ext4", volume_size="64MiB", no_start=True)
        map_on_hosts(lab, {"east-0": guest, "east-1": guest})
        make_postgresql_images(lab.scratch)
        for name in "log", "data":
            run("nbdcopy", lab.scratch / f"{name}.img", lab.exports("east")[f"db000.{name}"])
        for name, text in POSTGRESQL_UNITS.items():
            guest.add_unit(name, text)
        guest.boot()
        guest.wait_for("test -L /dev/tidemark/db000.log -a -L /dev/tidemark/db000.data")
        psql = f"{POSTGRESQL}/psql -U postgres -Atc"
        guest.run(f"""systemctl start pg@db000
            {psql} 'create table mail (id serial primary key, body text)'
            echo "insert into mail (body) values (repeat('x', 1000))" >/run/add.sql
            systemd-run --unit load --uid postgres {POSTGRESQL}/pgbench -nc4 -T900 -f /run/add.sql
        """)
        count = f"$({psql} 'select count(*) from mail')"
        for _ in range(3):
            guest.wait_for(f"(( {count} > {guest.run(f'echo {count}')} + 50 ))")
            lab.power_cut("east-0")
            time.sleep(8)
            lab.start("east-0")
        guest.wait_for(f"(( {count} > {guest.run(f'echo {count}')} + 50 ))")
        guest.run(f"""systemctl is-active load; systemctl stop load
            {POSTGRESQL}/pg_amcheck -U postgres --install-missing --heapallindexed postgres""")
        assert "PANIC" not in guest.console() and "I/O error" not in guest.run("dmesg")
