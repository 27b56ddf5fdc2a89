"""`tidemark map` under each of Debian's kernels and systemd, with ext4, PostgreSQL and Dovecot."""

import re
import shutil
from contextlib import ExitStack, closing
from pathlib import Path
from tempfile import mkdtemp

import pytest

from deployment import Deployment
from guest import KERNELS, Guest
from harness import BIN, run, wait_until
from mail_host import MailHost, map_from_outside
from postgresql_host import POSTGRESQL, install_postgresql, make_postgresql_images

MIB = 1 << 20
PF_MEMALLOC_NOIO = 0x80000  # Among a process's flags, from PR_SET_IO_FLUSHER.
KERNEL_ERRORS = "I/O error|EXT4-fs error"

# Writes 8 MiB while a timer sends it signals.
SIGNALLED_WRITER = """
import os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.02, 0.02)
device = os.open("/dev/tidemark/a.log", os.O_WRONLY)
os.write(device, b"mail" * (2 << 20))
os.fdatasync(device)
signal.setitimer(signal.ITIMER_REAL, 0)
"""


@pytest.fixture(params=KERNELS)
def guest(request):
    with closing(Guest(Path(mkdtemp(prefix="tidemark-")), request.param)) as made:
        yield made


def install_node(group: Deployment, guest: Guest, *adoptions: str, **options: object) -> None:
    """In the guest, under the packaged units. With no standby, it needs no etcd there."""
    group.init(*adoptions, source_hosts="127.0.0.1", standby_hosts="127.0.0.2",
               source_etcd="127.0.0.1", standby_etcd="127.0.0.2",
               data_dir="/var/lib/tidemark", check=True, **options)
    group.add_setting("replication", "enabled = false")
    shutil.copytree(group.dir / "hosts" / "127.0.0.1", guest.files / "etc/tidemark")
    guest.add_file("/var/lib/tidemark/east-0/never-replicated", "")
    guest.enable("tidemark@east-0.service")
    guest.enable("tidemark-map.service")


def in_sysfs(volume: str) -> str:
    return f"/sys/block/$(basename $(readlink /dev/tidemark/{volume}))"


def test_postgresql_boots_rides_through_restarts_and_shuts_down_in_order(guest, group):
    group.scratch.chmod(0o755)
    make_postgresql_images(group.scratch)
    adoptions = []
    for name in "log", "data":
        image = f"/var/lib/tidemark/{name}.img"
        adoptions += ["--adopt", f"pg.{name}", "64MiB", "127.0.0.1", image]
    install_node(group, guest, *adoptions, log_size="1MiB", data_size="1MiB",
                 databases=[f"db{n}" for n in range(9)])
    for name in "log", "data":
        shutil.move(group.scratch / f"{name}.img", guest.files / "var/lib/tidemark")
    install_postgresql(guest, "pg")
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
    guest.run("ln -s ../dm-0 /dev/tidemark/of-lvm; systemctl isolate multi-user.target")
    guest.wait_for("[[ -z $(systemctl list-jobs --no-legend) ]]")
    guest.run("systemctl is-active dovecot@db000")
    lab.kill("east-0")
    lab.start("east-0")
    host.deliver("second")
    guest.run("test -L /dev/tidemark/of-lvm")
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

    lab.tidemark("snapshot", "create", "good", site="west")
    host.deliver("spam")
    lab.tidemark("rollback", "db000", site="east", to="good", yes=True)
    host.await_mail_on("east-0", export="db000.log@")
    assert host.subjects() == ["first", "second"]

    # A process keeps one file system from being unmounted, which has a write in its cache.
    lab.wait_until_replicated()
    sitter = guest.run("cd /srv/db000/mail; seq 20000 >rules; sleep infinity &>/dev/null & echo $!")
    refused = lab.tidemark("switchover", site="west", yes=True, check=False)
    assert refused.returncode == 1 and refused.stderr.endswith("them\n  east-0: db000.log\n")
    host.await_mail_on("east-0", export="db000.log@")
    guest.run(f"kill {sitter}")

    assert "Stopping the mapped" in lab.tidemark("switchover", site="west", yes=True).stdout
    host.await_mail_on("west-0")
    guest.run("seq 20000 | cmp - /srv/db000/mail/rules")
    host.deliver("third")
    assert host.subjects() == ["first", "second", "third"]
    kernel_log = guest.run("dmesg")
    assert not re.search(KERNEL_ERRORS, kernel_log)
    assert kernel_log.count("recovery complete") == 3  # The drill's, and the rollback's two.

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


def test_a_host_with_a_node_that_is_late_or_frozen_runs_unmaps_and_goes_off(guest, group):
    install_node(group, guest, databases=["a", "b"], log_size="16MiB", data_size="1GiB",
                 journal_size="32MiB")
    # As with a shard that waits, the node serves but never says that it is ready.
    guest.add_unit("tidemark@.service.d/late.conf", "[Service]\nUnsetEnvironment=NOTIFY_SOCKET\n")
    guest.add_unit("engine.service", """
        [Unit]
        PartOf=tidemark-database@a.target
        After=tidemark-database@a.target
        [Service]
        RemainAfterExit=yes
        ExecStop=dd if=/dev/urandom of=/dev/tidemark/a.log oflag=direct bs=4K count=200""")
    guest.add_file("/writer", SIGNALLED_WRITER)
    guest.boot()
    guest.wait_for("systemctl is-active tidemark-database@b.target")
    assert guest.run("systemctl show -P ActiveState tidemark@east-0") == "activating"
    guest.run("systemctl stop tidemark-database@b.target; systemctl restart tidemark-map")

    # The kernel zeroes the inode tables, which with the journal would take 48 MiB.
    guest.run("mkfs.ext4 -q /dev/tidemark/a.data; mount -o init_itable=0 /dev/tidemark/a.data /mnt")
    guest.wait_for("! pgrep ext4lazyinit")
    guest.run("umount /mnt")

    def freeze_under_writes() -> None:
        guest.run(""": </dev/tidemark/a.log  # The first opening reads its partition table.
            systemctl kill --signal STOP tidemark@east-0
            (python3 -S /writer && touch /run/written) &>/dev/null &""")
        # The driver has sent them all, so no signal and no disconnection meets it waiting.
        guest.wait_for(f"read _ writes <{in_sysfs('a.log')}/inflight; (( writes >= 32 ))")

    freeze_under_writes()
    guest.run("systemctl kill --signal CONT tidemark@east-0")
    guest.wait_for("[[ -e /run/written ]]")
    assert not re.search("reply|reconnected|" + KERNEL_ERRORS, guest.run("dmesg"))

    guest.run("systemctl kill --signal KILL tidemark@east-0")
    guest.run("dd if=/dev/tidemark/b.log iflag=direct count=1")  # The new mapper has acted.
    assert int(guest.run("du -m /var/lib/tidemark/east-0/shards/*/volumes/a.data").split()[0]) < 8
    assert guest.attempt("systemctl is-active tidemark-database@b.target")[1] == "inactive"

    guest.run("systemctl stop tidemark-map")
    code, said = guest.attempt("tidemark unmap b 3</dev/tidemark/b.data")
    assert code == 1 and "left mapped: b.data." in said
    freeze_under_writes()
    code, said = guest.attempt("tidemark unmap a")
    assert code == 1 and "a.log gets no answer from east-0" in said
    assert guest.run("tidemark unmap --yes >/dev/null; ls /dev/tidemark") == ""
    guest.run("systemctl kill --signal CONT tidemark@east-0; systemctl start tidemark-map")
    guest.wait_for("systemctl is-active tidemark-database@b.target")

    # With no mapper, an engine, and a mount by hand that is busy when systemd tries it.
    guest.run("""systemctl start engine; systemctl stop tidemark-map
        mount /dev/tidemark/a.data /media; seq 20000 >/media/mail
        systemd-run -p 'ExecStop=sleep 5' sh -c 'cd /media; touch here; exec sleep infinity'
        until [[ -e /media/here ]]; do sleep 0.1; done""")
    guest.power_off()
    before, after = guest.console().rsplit("east-0: stopping", 1)
    assert "200+0 records out" in before
    assert "media.mount: Deactivated" in before
    assert "still in use" not in before + after


def test_a_busy_device_grows_and_a_crash_meanwhile_hangs_none(lab, guest):
    lab.up(hosts=1, standby_nodes=1, databases=1, volume_size="64MiB", journal_size="8MiB",
           disks="ext4", disk_size="512MiB", no_start=True)
    map_from_outside(lab, guest)
    guest.boot()
    guest.wait_for("systemctl is-active tidemark-database@db000.target")

    def grow(old: str, new: str) -> None:
        head, name, tail = lab.config.read_text().partition('name = "db000.data"')
        lab.config.write_text(head + name + tail.replace(old, new, 1))
        lab.spawn(f"reload-{new}", BIN / "tidemark", "reload", "--config", lab.config,
                  "--site", "east")

    def has_size(mebibytes: int) -> str:
        return f"[[ $(<{in_sysfs('db000.data')}/size) = {mebibytes * MIB // 512} ]]"

    lab.slow("east-0", disk="100ms")
    guest.run("""for writer in {1..8}; do
        dd if=/dev/urandom of=/dev/tidemark/db000.data bs=4K oflag=direct &>/dev/null & done""")
    grow("64MiB", "80MiB")
    guest.wait_for(has_size(80))
    assert not re.search("reconnected|" + KERNEL_ERRORS, guest.run("dmesg"))

    # The connections end while the kernel waits for requests to resize, if it does.
    log_device = guest.run("readlink /dev/tidemark/db000.log")
    grow("80MiB", "96MiB")
    guest.run(f"""mapper=$(systemctl show -P MainPID map-east-0)
        proxy=$(systemctl show -P MainPID east-0)
        size={in_sysfs('db000.data')}/size
        until read -d '' place </proc/$mapper/wchan; read sectors <$size
          [[ $place = *freeze* || $sectors = {96 * MIB // 512} ]]; do :; done
        kill -KILL $proxy""")
    lab.slow("east-0")
    guest.wait_for(has_size(96))
    guest.wait_for("systemctl is-active tidemark-database@db000.target")
    for device in log_device, "/dev/tidemark/db000.data":
        guest.wait_for(f"dd if={device} of=/dev/null iflag=direct count=1")


@pytest.mark.parametrize("guest", ["6.1"], indirect=True)
def test_a_database_on_two_shards_changes_neither_after_an_error(lab, guest):
    lab.up(hosts=1, standby_nodes=1, shards_per_host=2, databases=2, disks="ext4",
           disk_size="512MiB", volume_size="16MiB", journal_size="8MiB", no_start=True)
    swap = {"db000.data": "db001.data", "db001.data": "db000.data"}
    lab.config.write_text(re.sub(r"db00.\.data", lambda name: swap[name[0]],
                                 lab.config.read_text()))
    map_from_outside(lab, guest)
    guest.boot()
    guest.wait_for("systemctl is-active tidemark-database@db000.target")
    # An engine that does not stop, and that answers an error of its log by writing a page.
    guest.run("""(set +e; exec 3</dev/tidemark/db000.log 4</dev/tidemark/db000.data
        while dd if=/dev/urandom of=/dev/fd/3 bs=4K count=1 oflag=direct; do >/run/logs; done
        dd if=/dev/urandom of=/dev/fd/4 bs=4K count=1 oflag=direct
        >/run/ended) &>/dev/null &""")
    guest.wait_for("test -e /run/logs")
    run("chattr", "+i", lab.dir / "data/east-0/shards/mbx000/journal")
    guest.wait_for("test -e /run/ended")
    assert lab.connect("east", "db000.data").pread(4096, 0) == bytes(4096)


@pytest.fixture
def large_sectors(tmp_path):
    """Two devices of 64 MiB with sectors of 4 KiB."""
    with ExitStack() as cleanup:
        devices = []
        for backing in tmp_path / "one", tmp_path / "other":
            run("truncate", "--size", "64M", backing)
            devices.append(run("losetup", "--find", "--show", "--sector-size", 4096,
                               backing).stdout.strip())
            cleanup.callback(run, "losetup", "--detach", devices[-1])
        yield devices


@pytest.mark.parametrize("guest", ["6.12"], indirect=True)
def test_an_adopted_disk_keeps_its_sectors_wherever_it_is_served(large_sectors, lab, guest):
    lab.up(hosts=1, standby_nodes=1, databases=1, volume_size="64MiB", no_start=True)
    for volume, node, device in zip(["log", "data"], ["east-0", "west-0"], large_sectors):
        line = f'name = "db000.{volume}"\n'
        lab.config.write_text(
            lab.config.read_text().replace(line, f'{line}paths = {{ {node} = "{device}" }}\n'))
    map_from_outside(lab, guest)
    guest.boot()

    def sectors_on(node: str, folder: str = "") -> list[str]:
        volumes = [f"{folder}db000.{name}" for name in ("log", "data")]
        for volume in volumes:
            guest.wait_for(f"grep ' {node} ' {in_sysfs(volume)}/backend")
        return guest.run(f"cd /dev/tidemark; blockdev --getss {' '.join(volumes)}").split()

    assert sectors_on("east-0") == ["4096", "512"]
    lab.wait_until_replicated()
    lab.tidemark("drill", "start", site="west")
    assert sectors_on("west-0", folder="drill/") == ["4096", "512"]
    lab.promote()
    assert sectors_on("west-0") == ["4096", "512"]

    lab.tidemark("rejoin", site="east", yes=True)
    lab.wait_until_replicated("east")
    lab.wipe("west-0")
    lab.start("west-0")
    wait_until(lambda: "tidemark restore" in str(lab.status("west")["problems"]), "the loss")
    guest.run("systemctl stop map-west-0")
    guest.run(f"tidemark unmap --yes --config {lab.config} --name west-0")
    lab.tidemark("restore", site="west", yes=True)
    guest.run("systemctl start map-west-0")
    assert sectors_on("west-0") == ["4096", "512"]
