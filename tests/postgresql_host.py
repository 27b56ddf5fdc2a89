"""PostgreSQL on a mapped database, in a guest."""

from pathlib import Path

from guest import Guest
from harness import run

POSTGRESQL = "/usr/lib/postgresql/15/bin"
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


def install_postgresql(guest: Guest, database: str) -> None:
    for name, text in POSTGRESQL_UNITS.items():
        guest.add_unit(name, text)
    guest.enable(f"pg@{database}.service", wanted_by=f"tidemark-database@{database}.target")
