"""Taking one database back in time, while the others run on."""

import json
import os
import random
from pathlib import Path

import nbd
import pytest

from drills import connect, next_point, write_and_replicate
from engines import Machine
from harness import BIN, Lab, run, wait_until
from recovery.test_backup import dovecot_on, exports_of, try_backup
from clients.test_dovecot import deliver, served_messages
from clients.test_postgresql import IMBALANCE, TRANSACTIONS, await_transactions, postgresql_on

MIB = 1 << 20
VOLUME = "db000.data"


def link_bytes(lab: Lab) -> tuple[int, int]:
    """Westwards and eastwards."""
    table = Path(f"/proc/{lab.members()['west-0']['pid']}/net/dev").read_text()
    counters = table.split(" wan:")[1].split()
    return int(counters[0]), int(counters[8])


def is_encrypted(lab: Lab, uri: str) -> bool:
    run("nbdcopy", uri, lab.scratch / "mail.img")
    with Machine(lab) as machine:
        machine.mount(lab.scratch / "mail.img", "mail")
        (lab.scratch / "mail.img").unlink()
        return machine.path("/srv/mail/PAY-UP").exists()


def test_ransomware_in_one_database_is_found_and_rolled_back_and_the_other_loses_nothing(lab):
    lab.up(split=True, databases=2, set=["history.window=15min", "history.interval=2s"])
    exports = lab.exports("east")
    accepted: list[float] = []
    with Machine(lab) as bystander:
        database = postgresql_on(bystander, exports["db000.log"], exports["db000.data"], fresh=True)
        database.create()
        pgbench = database.start_pgbench("--rate=30")
        with Machine(lab) as victim:
            deliver(dovecot_on(victim, exports, fresh=True), accepted, lambda: len(accepted) == 12)
            lab.wait_until_replicated()
            suspects = [next_point(lab)]
            victim.path("/srv/mail/PAY-UP").touch()
            for file in victim.path("/srv/mail").glob("users/**/m.*"):
                with file.open("r+b") as mail:
                    mail.write(os.urandom(file.stat().st_size))
            victim.run("sh", "-c", "rm -r /srv/index/users; sync -f /srv/mail /srv/index")
            lab.wait_until_replicated()
            suspects.append(next_point(lab))

        def is_good(point: str) -> bool:
            lab.tidemark("snapshot", "create", "look", at=point, database="db001", site="west")
            is_bad = is_encrypted(lab, exports_of(lab, "look")["db001.log"])
            lab.tidemark("snapshot", "delete", "look", site="west")
            return not is_bad
        assert [is_good(point) for point in suspects] == [True, False]
        done = json.loads(lab.tidemark("rollback", "db001", at=suspects[0], site="east", yes=True,
                                       json=True).stdout)
        assert done["done"] and done["moved_bytes"] < 16 * MIB

        with Machine(lab) as victim:
            dovecot = dovecot_on(victim, lab.exports("east"))
            deliver(dovecot, accepted, lambda: len(accepted) == 15)
            assert served_messages(dovecot) == list(range(15))
        committed = await_transactions(database, 50)
        assert pgbench.poll() is None
        lab.wait_until_replicated()
        lab.kill("east")

    lab.promote()
    exports = lab.exports("west")
    with Machine(lab) as first, Machine(lab) as second:
        database = postgresql_on(first, exports["db000.log"], exports["db000.data"])
        assert database.recover() == []
        assert database.number(TRANSACTIONS) >= committed and database.number(IMBALANCE) == 0
        assert served_messages(dovecot_on(second, exports)) == list(range(15))


def test_it_shows_its_plan_goes_on_after_a_kill_moves_what_differs_and_is_undone(lab):
    lab.up(split=True, databases=2, set=["replication.source_copies=2"])
    good, damage = random.Random(1).randbytes(32 * MIB), random.Random(2).randbytes(24 * MIB)
    write_and_replicate(lab, good)
    lab.tidemark("snapshot", "create", "good", site="west")
    old_uri = lab.exports("east")[VOLUME]
    old, other = connect(old_uri), lab.connect("east", "db001.log")
    write_and_replicate(lab, damage)

    for database, site, to, why in [("db009", "east", "good", 'no database "db009"'),
                                    ("db000", "west", "good", "not the source"),
                                    ("db000", "east", "bad", 'snapshot "bad"'),
                                    ("db000", "east", None, "--to SNAPSHOT or --at TIME")]:
        refused = lab.tidemark("rollback", database, site=site, to=to, yes=True, check=False)
        assert refused.returncode == 1 and why in refused.stderr
    shown = lab.tidemark("rollback", "db000", site="east", to="good", json=True, check=False)
    assert shown.returncode == 1 and "add --yes" in shown.stderr
    assert json.loads(shown.stdout)["differing_bytes"] == len(damage)
    old.pwrite(b"last", 0)

    slow = lab.spawn("rollback", BIN / "tidemark", "rollback", "db000", "--config", lab.config,
                     "--site", "east", "--to", "good", "--rate", "100kB/s", "--yes")
    wait_until(lambda: "% compared" in lab.log("rollback"), "the rollback to begin")
    slow.kill()
    wait_until(lambda: "tidemark rollback db000 --to good" in str(lab.status("east")["problems"]),
               "the status to say so")
    kept = lab.tidemark("snapshot", "delete", "good", site="west", check=False)
    assert kept.returncode == 1 and "until it is finished or undone" in kept.stderr
    assert "db000.log" in lab.status("west")["unprotected_volumes"]
    other.pwrite(b"runs on", 0)
    partial = try_backup(lab)
    assert partial.returncode == 1 and "not protected: db000." in partial.stderr

    done = json.loads(lab.tidemark("rollback", "db000", site="east", to="good", yes=True,
                                   json=True).stdout)
    assert done["interrupted"] == ["db000"]
    for use in lambda: old.pwrite(b"late", 0), lambda: connect(old_uri):
        with pytest.raises(nbd.Error):
            use()
    assert lab.connect("east", VOLUME).pread(len(good), 0) == good

    before = link_bytes(lab)
    undone = lab.tidemark("rollback", "db000", site="east", to=done["undo"]["db000"], yes=True,
                          json=True)
    print("link:", [(now - then) / len(damage) for now, then in zip(link_bytes(lab), before)])
    assert json.loads(undone.stdout)["moved_bytes"] == len(damage)
    assert lab.connect("east", VOLUME).pread(len(damage), 0) == b"last" + damage[4:]
    assert other.pread(7, 0) == b"runs on"
    lab.tidemark("verify", site="west")
