"""`tidemark map` under Debian's kernel and systemd, with ext4, PostgreSQL and Dovecot."""

import re
import shutil
from contextlib import closing
from pathlib import Path
from tempfile import mkdtemp

import pytest

from guest import Guest
from harness import run, wait_until
from mail_host import MailHost

POSTGRESQL = "/usr/lib/postgresql/15/bin"
MIB = 1 << 20
PF_MEMALLOC_NOIO = 0x80000  # Among a process's flags, from PR_SET_IO_FLUSHER.
KERNEL_ERRORS = "I/O error|EXT4-fs error"

POSTGRESQL_UNITS = {
    "pg-volumes@.service": """
[Unit]
PartOf=tidemark-database@%i.target
After=tidemark-database@%i.target
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStart=mount --mkdir /dev/tidemark/%i.log /srv/wal
ExecStart=mount --mkdir /dev/tidemark/%i.data /srv/data
ExecStop=umount /srv/wal /srv/data
""", "pg@.service": f"""
[Unit]
Requires=pg-volumes@%i.service
After=pg-volumes@%i.service tidemark-database@%i.target
[Service]
Type=notify
User=postgres
RuntimeDirectory=postgresql
ExecStart={POSTGRESQL}/postgres -D /srv/data/pg -c listen_addresses= -c shared_buffers=1MB
KillMode=mixed
KillSignal=SIGINT
TimeoutSec=infinity
"""}


@pytest.fixture
def guest():
    with closing(Guest(Path(mkdtemp(prefix="tidemark-")))) as made:
        yield made


def make_postgresql_images(folder: Path) -> None:
    """Here, since initdb takes a minute under emulation."""
    for name in "log", "data":
        run("install", "-d", "-o", "postgres", folder / name)
    data = folder / "data" / "pg"
    run("runuser", "-u", "postgres", "--", f"{POSTGRESQL}/initdb", "--no-sync", "-A", "trust", "-k",
        "--no-locale", "--wal-segsize=1", "-D", data, "-X", folder / "log" / "pg")
    (data / "pg_wal").unlink()
    (data / "pg_wal").symlink_to("/srv/wal/pg")
    for name in "log", "data":
        run("mkfs.ext4", "-q", "-b", 4096, "-d", folder / name, folder / f"{name}.img", "64M")


def test_postgresql_boots_rides_through_restarts_and_shuts_down_in_order(guest, group):
    group.scratch.chmod(0o755)
    make_postgresql_images(group.scratch)
    adoptions = []
    for name in "log", "data":
        image = f"/var/lib/tidemark/{name}.img"
        adoptions += ["--adopt", f"pg.{name}", "64MiB", "127.0.0.1", image]
    group.init(*adoptions, source_hosts="127.0.0.1", standby_hosts="127.0.0.2", log_size="1MiB",
               data_size="1MiB", databases=[f"db{n}" for n in range(9)],
               data_dir="/var/lib/tidemark")
    # The node runs in the guest. With no standby, it needs no etcd there.
    group.add_setting("replication", "enabled = false")
    shutil.copytree(group.dir / "hosts" / "127.0.0.1", guest.files / "etc/tidemark")
    (guest.files / "var/lib/tidemark/east-0").mkdir(parents=True)
    (guest.files / "var/lib/tidemark/east-0/never-replicated").touch()
    for name in "log", "data":
        shutil.move(group.scratch / f"{name}.img", guest.files / "var/lib/tidemark")
    for name, text in POSTGRESQL_UNITS.items():
        guest.add_unit(name, text)
    guest.enable("pg@pg.service", wanted_by="tidemark-database@pg.target")
    guest.enable("tidemark@east-0.service")
    guest.enable("tidemark-map.service")
    guest.boot()

    guest.wait_for("systemctl is-active pg@pg")
    node = guest.run("cat /proc/$(systemctl show -P MainPID tidemark@east-0)/stat")
    assert int(node.split()[8]) & PF_MEMALLOC_NOIO
    devices = guest.run("readlink /dev/tidemark/*")
    assert len(set(devices.split())) == 20
    psql = f"{POSTGRESQL}/psql -U postgres -Atc"
    guest.run(f"""{psql} 'create table mail (id serial primary key, body text)'
        echo "insert into mail (body) values (repeat('x', 1000))" >/run/insert.sql
        systemd-run --unit load --uid postgres {POSTGRESQL}/pgbench -nc2 -T900 -f /run/insert.sql
    """)

    def await_commits() -> None:
        count = f"$({psql} 'select count(*) from mail')"
        guest.wait_for(f"(( {count} > {guest.run(f'echo {count}')} + 20 ))")

    def kill_with_a_write_in_flight(units: str) -> str:
        return f"""systemctl kill --signal STOP tidemark@east-0
            until grep -qv ' 0$' /sys/block/nbd*/inflight; do sleep 0.1; done
            systemctl kill --signal KILL {units}"""

    for fault in ["systemctl restart tidemark@east-0",
                  kill_with_a_write_in_flight("tidemark@east-0"),
                  kill_with_a_write_in_flight("tidemark-map tidemark@east-0")]:
        await_commits()
        guest.run(fault)
    await_commits()
    guest.run("systemctl is-active load; systemctl stop load")
    guest.wait_for(f"! {psql} 'select application_name from pg_stat_activity' | grep pgbench")
    assert guest.run("readlink /dev/tidemark/*") == devices
    rows = guest.run(f"{psql} 'select count(*), max(id) from mail'")
    assert len(set(rows.split("|"))) == 1

    assert "is running for east-0" in guest.attempt("tidemark unmap")[1]
    guest.run("systemctl stop tidemark-map; mkfs.ext4 -q /dev/tidemark/db0.log")
    code, said = guest.attempt("mount /dev/tidemark/db0.log /mnt; tidemark unmap")
    assert code == 1 and "still mounted, and left mapped: db0.log" in said
    assert guest.run("umount /mnt; tidemark unmap db0; ls /dev/tidemark") == "Unmapped db0.log."
    guest.run("systemctl start tidemark-map")
    guest.wait_for("systemctl is-active pg@pg")
    assert guest.run(f"{psql} 'select count(*), max(id) from mail'") == rows
    assert not re.search(KERNEL_ERRORS, guest.run("dmesg"))

    guest.power_off()
    assert not re.search("PANIC|not properly shut down", guest.console())
    order = ["database system is shut down", "srv-data.mount: Deactivated", "east-0: stopping"]
    assert re.findall("|".join(order), guest.console())[-3:] == order


def test_dovecot_follows_its_database_through_a_restore_a_switchover_and_a_promotion(lab, guest):
    host = MailHost(lab, guest)
    host.await_mail_on("east-0")
    host.deliver("first")
    lab.kill("east-0")
    lab.start("east-0")
    host.deliver("second")
    assert not re.search(KERNEL_ERRORS, guest.run("dmesg"))

    # The volumes go back under the mounted file systems.
    lab.wait_until_replicated()
    lab.kill("west-0")  # With only the link down, a dead node's socket would deliver it later.
    host.deliver("lost")
    lab.wipe("east-0")
    lab.start("west-0", "east-0")
    wait_until(lambda: "tidemark restore" in str(lab.status("east")["problems"]), "the loss")
    lab.tidemark("restore", site="east", yes=True)
    host.await_mail_on("east-0", export="db000.log@")
    assert host.subjects() == ["first", "second"]
    assert "recovery complete" in guest.run("dmesg --read-clear")

    lab.wait_until_replicated()
    lab.config.write_text(lab.config.read_text().replace("64MiB", "96MiB"))
    lab.tidemark("reload", site="east")
    guest.wait_for(f"(( $(blockdev --getsize64 /dev/tidemark/db000.data) == {96 * MIB} ))")
    guest.run("resize2fs /dev/tidemark/db000.data; fallocate -l 60M /srv/db000/index/large")
    guest.run("rm /srv/db000/index/large; fstrim /srv/db000/index")

    lab.wait_until_replicated()
    lab.tidemark("drill", "start", site="west")
    guest.wait_for("systemctl is-active tidemark-drill@db000.target")
    guest.run("""mount /dev/tidemark/drill/db000.log /mnt; grep -rq second /mnt/users/ann
        rm -r /mnt/users; umount /mnt""")
    lab.tidemark("drill", "stop", site="west", yes=True)
    guest.wait_for("! systemctl is-active tidemark-drill@db000.target")
    guest.wait_for("[[ ! -L /dev/tidemark/drill/db000.log ]]")

    assert "Stopping the mapped" in lab.tidemark("switchover", site="west", yes=True).stdout
    host.await_mail_on("west-0")
    host.deliver("third")
    assert host.subjects() == ["first", "second", "third"]
    kernel_log = guest.run("dmesg")
    assert not re.search(KERNEL_ERRORS, kernel_log)
    assert kernel_log.count("recovery complete") == 1  # The drill's: the others were unmounted.

    # The old source is alive, so its devices give errors and its Dovecot stops.
    lab.wait_until_replicated("east")
    old_device = guest.run("readlink /dev/tidemark/db000.log")
    guest.run(f"systemctl stop map-east-0; sleep infinity <{old_device} &>/dev/null &")
    lab.promote("east")
    guest.wait_for("! systemctl is-active mail-volumes@db000 && [[ ! -L /dev/tidemark/db000.log ]]")
    assert "Input/output error" in guest.attempt(f"dd if={old_device} iflag=direct count=1")[1]
    guest.run("systemctl start map-east-0")
    host.await_mail_on("east-0")
    assert host.subjects() == ["first", "second", "third"]
