"""PostgreSQL under pgbench, with its WAL and its data on different hosts, survives a disaster."""

import os
from pathlib import Path

import pytest

from engines import Machine, PostgreSQL
from harness import Lab, run, wait_until

WAL, DATA = "db000.log", "db000.data"
TRANSACTIONS = "select count(*) from pgbench_history"
IMBALANCE = ("select (select sum(abalance) from pgbench_accounts)"
             " - (select sum(delta) from pgbench_history)")


def postgresql_on(machine: Machine, wal: str | Path, data: str | Path,
                  fresh: bool = False) -> PostgreSQL:
    machine.mount(wal, "wal", fresh)
    machine.mount(data, "data", fresh)
    return PostgreSQL(machine)


def copy_of(lab: Lab, site: str, volume: str) -> Path:
    run("nbdcopy", lab.exports(site)[volume], lab.scratch / volume)
    return lab.scratch / volume


def await_transactions(database: PostgreSQL, more: int) -> int:
    goal = database.number(TRANSACTIONS) + more
    wait_until(lambda: database.number(TRANSACTIONS) >= goal, "pgbench to make progress", 300)
    return goal


@pytest.mark.parametrize("loses_power", [False, True])
def test_promoted_site_recovers_and_a_volume_by_volume_copy_does_not(lab, loses_power):
    lab.up(split=True, databases=1, disks="ext4" if loses_power else None)
    east = lab.exports("east")
    with Machine(lab) as machine:
        database = postgresql_on(machine, east[WAL], east[DATA], fresh=True)
        database.create()
        early_wal = copy_of(lab, "east", WAL)
        database.start_pgbench()
        replicated = await_transactions(database, 1000)
        lab.wait_until_replicated()
        lab.link("down")
        committed = await_transactions(database, 300)
        (lab.power_cut if loses_power else lab.kill)("east")

    lab.promote()
    west = lab.exports("west")
    late_data = copy_of(lab, "west", DATA)
    with Machine(lab) as machine:
        database = postgresql_on(machine, west[WAL], west[DATA])
        assert database.recover() == []
        recovered = database.number(TRANSACTIONS)
        assert replicated <= recovered < committed
        database.run("pgbench", "--no-vacuum", "--client=2", "--transactions=50")
        assert database.number(TRANSACTIONS) == recovered + 100
        assert database.number(IMBALANCE) == 0

    with Machine(lab) as machine:
        assert postgresql_on(machine, early_wal, late_data).recover() == ["page LSN", "pg_amcheck"]


def test_switchovers_lose_no_transaction(lab):
    lab.up(split=True, databases=1)
    committed = 0
    sites = ["east", "west"] * int(os.environ.get("ROUND_TRIPS", "1")) + ["east"]
    for site, next_site in zip(sites, sites[1:] + [None]):
        exports = lab.exports(site)
        with Machine(lab) as machine:
            database = postgresql_on(machine, exports[WAL], exports[DATA], fresh=committed == 0)
            if committed == 0:
                database.create()
            else:
                assert database.recover() == []
                assert database.number(TRANSACTIONS) == committed
            database.run("pgbench", "--no-vacuum", "--client=2", "--transactions=50")
            committed += 100
            # With the engine still running, so that only what it had flushed can count.
            if next_site:
                lab.tidemark("switchover", site=next_site, yes=True)
