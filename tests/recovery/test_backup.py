"""Changed blocks through other people's tools, and the backups that are made of them."""

import json
import os
import random
from pathlib import Path

from drills import write_and_replicate
from engines import Dovecot, Machine
from harness import BIN, Lab, run
from harness.programs import Finished
from manual import commands
from clients.test_dovecot import deliver, served_messages
from clients.test_postgresql import IMBALANCE, TRANSACTIONS, await_transactions, postgresql_on

BACKUP = Path(__file__).parents[2] / "packaging" / "tidemark-backup"
BLOCK = 4096
VOLUME = "db000.data"


def try_backup(lab: Lab, check: bool = False, **options: object) -> Finished:
    return run("env", f"PATH={BIN}:{os.environ['PATH']}", BACKUP, check=check, config=lab.config,
               site="west", to=lab.scratch / "nightly backups", **options)


def back_up(lab: Lab, **options: object) -> Path:
    return Path(try_backup(lab, True, **options).stdout.strip())


def exports_of(lab: Lab, name: str, since: str | None = None) -> dict[str, str]:
    lines = lab.tidemark("snapshot", "exports", name, site="west", since=since).stdout
    return dict(line.split(" ", 1) for line in lines.splitlines())


def blocks_of(runs: list[tuple[int, int]]) -> set[int]:
    return {at // BLOCK for start, length in runs for at in range(start, start + length, BLOCK)}


def scatter(lab: Lab, seed: int, count: int) -> set[int]:
    """Writes and trims all over a volume, and gives the blocks that this has changed."""
    choose = random.Random(seed)
    volume = lab.connect("east", VOLUME)
    blocks = {*choose.sample(range(1 << 14), count), volume.get_size() // BLOCK - 1}
    for block in blocks:
        if block % 5 == 0:
            volume.aio_trim(BLOCK, block * BLOCK)
        else:
            volume.aio_pwrite(choose.randbytes(BLOCK), block * BLOCK)
    while volume.aio_in_flight():
        volume.poll(-1)
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    return blocks


def test_nbdinfo_and_qemu_see_just_the_changed_blocks(lab):
    lab.up(hosts=1, databases=1, volume_size="6GiB")
    write_and_replicate(lab, b"old" * (1 << 20))
    lab.tidemark("snapshot", "create", "monday", site="west")
    changed = scatter(lab, 1, 700)
    lab.tidemark("snapshot", "delete", "monday", keep_changes=True, site="west")
    lab.kill("west")
    lab.start("west")
    lab.wait()
    changed |= scatter(lab, 2, 700)
    lab.tidemark("snapshot", "create", "tuesday", site="west")
    scatter(lab, 3, 100)

    uri = exports_of(lab, "tuesday", since="monday")[VOLUME]
    context = "qemu:dirty-bitmap:monday"
    assert context in json.loads(run("nbdinfo", "--json", uri).stdout)["exports"][0]["contexts"]
    runs = json.loads(run("nbdinfo", "--json", uri, map=context).stdout)
    assert blocks_of([(one["offset"], one["length"]) for one in runs
                      if one["description"] == "dirty"]) == changed
    name, socket = uri.removeprefix("nbd+unix:///").split("?socket=")
    runs = json.loads(run("qemu-img", "map", "--output=json", "--image-opts",
                          f"driver=nbd,server.type=unix,server.path={socket},export={name},"
                          f"x-dirty-bitmap={context}").stdout)
    assert blocks_of([(one["start"], one["length"]) for one in runs if not one["data"]]) == changed

    lab.tidemark("snapshot", "create", "wednesday", site="west")
    for earlier in "sunday", "wednesday":
        refused = lab.tidemark("snapshot", "exports", "tuesday", since=earlier, site="west",
                               check=False)
        assert refused.returncode == 1 and earlier in refused.stderr and not refused.stdout
    lab.tidemark("snapshot", "delete", "monday", site="west")
    lab.tidemark("snapshot", "create", "monday", site="west")
    assert run("nbdinfo", uri, map=context, check=False).returncode != 0


def test_an_incremental_backup_reads_what_changed_and_a_broken_chain_is_not_extended(lab):
    lab.up(hosts=1, databases=1, volume_size="6GiB")
    write_and_replicate(lab, random.Random(0).randbytes(16 << 20))
    source = lab.exports("east")[VOLUME]
    full = back_up(lab)
    assert full.name.endswith("-full")
    for night in 1, 2:
        changed = scatter(lab, night, 200)
        file = back_up(lab) / f"{VOLUME}.qcow2"
        run("qemu-img", "compare", "-F", "raw", file, source)
        # The file has all that was read.
        runs = json.loads(run("qemu-img", "map", "--output=json", file).stdout)
        assert changed == blocks_of([(one["start"], one["length"]) for one in runs
                                     if one["depth"] == 0])

    (full / f"{VOLUME}.qcow2").unlink()
    refused = try_backup(lab)
    assert refused.returncode == 1 and full.name in refused.stderr
    assert len(list(full.parent.iterdir())) == 3
    run("qemu-img", "compare", "-F", "raw", back_up(lab, full_every=3) / file.name, source)

    (left,) = [word for word in lab.tidemark("snapshot", "list", site="west").stdout.split()
               if word.startswith("backup-")]
    lab.tidemark("snapshot", "delete", left, site="west")
    assert back_up(lab).name.endswith("-full")


def dovecot_on(machine: Machine, exports: dict[str, str], fresh: bool = False) -> Dovecot:
    machine.mount(exports["db001.log"], "mail", fresh)
    machine.mount(exports["db001.data"], "index", fresh)
    return Dovecot(machine)


def test_postgresql_and_dovecot_recover_from_a_chain_in_a_new_group(make_lab):
    old, new = make_lab("old"), make_lab("new")
    old.up(split=True, databases=2)
    exports = old.exports("east")
    accepted: list[float] = []
    with Machine(old) as first, Machine(old) as second:
        database = postgresql_on(first, exports["db000.log"], exports["db000.data"], fresh=True)
        database.create()
        dovecot = dovecot_on(second, exports, fresh=True)
        database.start_pgbench("--rate=30")
        for night in 1, 2, 3:
            deliver(dovecot, accepted, until=lambda: len(accepted) == 9 * night)
            committed = await_transactions(database, 50)
            old.wait_until_replicated()
            last = back_up(old)
    assert last.name.endswith("-incremental")
    old.kill("all")

    new.up(databases=2)
    run("env", f"--chdir={last}", f"PATH={BIN}:/usr/bin:/bin", f"TIDEMARK_CONFIG={new.config}",
        "bash", "-ec", *commands("backups.md#restore"))
    exports = new.exports("east")
    with Machine(new) as first, Machine(new) as second:
        database = postgresql_on(first, exports["db000.log"], exports["db000.data"])
        assert database.recover() == []
        assert database.number(TRANSACTIONS) >= committed and database.number(IMBALANCE) == 0
        assert served_messages(dovecot_on(second, exports)) == list(range(len(accepted)))
