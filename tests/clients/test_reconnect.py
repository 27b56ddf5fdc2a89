"""What a client that loses its connection may and may not meet on the next one."""

import os
import signal
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import nbd
import pytest

from drills import connect, next_point, write_and_replicate
from harness import BIN, Lab, run, wait_until
from harness.programs import words
from steps import MAIL, edit, small_lab

VOLUME = "db000.data"
BLOCK = 4096


def raw_connection(uri):
    """Through the handshake, by NBD_OPT_EXPORT_NAME."""
    place = urlsplit(uri)
    name = place.path[1:].encode()
    raw = socket.create_connection((place.hostname, place.port), timeout=60)
    raw.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
    assert len(raw.makefile("rb").read(18 + 10)) == 28
    return raw


def test_the_delayed_half_of_a_write_over_tcp_never_lands_on_newer_data(lab):
    lab.up(hosts=1, set="nodes.east-0.nbd_address=0.0.0.0:10809")
    with raw_connection(lab.exports("east")[VOLUME]) as given_up:
        old = struct.pack(">IHHQQI", 0x25609513, 1, 1, 7, 0, BLOCK) + b"o" * BLOCK
        given_up.sendall(old[:BLOCK // 2])
        client = lab.connect("east", VOLUME)
        for fill in b"o", b"n":
            client.pwrite(fill * BLOCK, 0, nbd.CMD_FLAG_FUA)
        given_up.sendall(old[BLOCK // 2:])
        assert given_up.recv(16) == b""
    assert client.pread(BLOCK, 0) == b"n" * BLOCK
    lab.wait_until_replicated()
    lab.promote()
    assert lab.connect("west", VOLUME).pread(BLOCK, 0) == b"n" * BLOCK


def test_a_delayed_write_over_tcp_does_not_change_what_a_successor_has_read(lab: Lab) -> None:
    lab.up(hosts=1, set="nodes.east-0.nbd_address=0.0.0.0:10809")
    with raw_connection(lab.exports("east")[VOLUME]) as proxy:
        first = lab.connect("east", VOLUME).pread(BLOCK, 0)
        proxy.sendall(struct.pack(">IHHQQI", 0x25609513, 1, 1, 7, 0, BLOCK) + b"o" * BLOCK)
        assert proxy.recv(16) == b""
    assert lab.connect("east", VOLUME).pread(BLOCK, 0) == first


def test_over_tcp_tools_copy_a_volume_and_a_backup_runs_beside_its_engine(lab: Lab) -> None:
    lab.up(hosts=1, volume_size="16MiB", set="nodes.east-0.nbd_address=0.0.0.0:10809")
    uri, image, backup = lab.exports("east")[VOLUME], lab.scratch / "image", lab.scratch / "backup"
    image.write_bytes(os.urandom(16 << 20))
    run("nbdcopy", image, uri, connections=4)
    engine = connect(uri)
    run("nbdcopy", f"{uri}@read-only", backup, connections=4)
    assert backup.read_bytes() == image.read_bytes()
    engine.pwrite(b"mail", 1001)
    assert connect(f"{uri}@read-only").pread(4, 1001) == b"mail"


def attach_through_qemu(lab: Lab, uri: str, delay: int = 3) -> nbd.NBD:
    """As docs/nbd.md advises: a client that waits for its node, and connects again by itself."""
    place, relay = urlsplit(uri), lab.scratch / "relay.sock"
    lab.spawn("relay", "qemu-nbd", "--persistent", f"--socket={relay}", "--image-opts",
              f"driver=nbd,export={place.path[1:]},reconnect-delay={delay},server.type=unix,"
              f"server.path={place.query.removeprefix('socket=')}")
    wait_until(lambda: run("nbdinfo", f"nbd+unix://?socket={relay}"), "the relay")
    return connect(f"nbd+unix://?socket={relay}")


def test_qemu_rides_through_a_restart_during_a_reload(lab: Lab) -> None:
    small_lab(lab, hosts=1, databases=2, disks="ext4", disk_size="300MiB")
    client = attach_through_qemu(lab, lab.exports("east")["db000.log"], delay=600)
    has_restarted, pid = threading.Event(), lab.members()["east-0"]["pid"]
    lab.slow("east-0", disk="50ms")
    edit(lab, r'(name = "db001.data"\nsize = )"16MiB"', r'\1"32MiB"')

    def write() -> None:
        while not has_restarted.is_set():
            client.pwrite(MAIL, 0)
    with ThreadPoolExecutor() as pool:
        writes = pool.submit(write)
        try:
            reload = lab.spawn("reload", *words(BIN / "tidemark", "reload", config=lab.config,
                                                site="east"))
            while reload.poll() is None and "volumes change" not in str(lab.status("east")):
                pass
            os.kill(pid, signal.SIGTERM)
            wait_until(lambda: lab.members()["east-0"]["state"] != "running", "the node to stop")
            lab.slow("east-0")
            lab.start("east-0")
        finally:
            has_restarted.set()
    writes.result()


def lose_the_disk_and_restore(lab, **options):
    lab.wipe("east-0")
    lab.start("east-0")
    wait_until(lambda: "tidemark restore" in str(lab.status("east")["problems"]), "the loss")
    lab.tidemark("restore", site="east", **options)


def test_a_client_that_reconnects_never_reads_a_volume_that_a_restore_took_back(lab):
    lab.up(hosts=1, set="replication.mirrors=off")
    first = lab.exports("east")[VOLUME]
    write_and_replicate(lab, b"old")
    engine = attach_through_qemu(lab, first)
    lab.isolate_source()
    engine.pwrite(b"new", 0)
    lab.kill("east-0")
    lab.link("up")
    lose_the_disk_and_restore(lab, yes=True)
    with pytest.raises(nbd.Error):
        engine.pread(3, 0)
    second = lab.exports("east")[VOLUME]
    assert connect(second).pread(3, 0) == b"old"
    assert urlsplit(second).path[1:] in run("qemu-img", "info", first, check=False).stderr

    lab.wait_until_replicated()
    lab.tidemark("switchover", site="west", yes=True)
    lab.tidemark("switchover", site="east", yes=True)
    third = lab.exports("east")[VOLUME]
    lab.kill("east-0")
    lab.start("east-0")
    lab.wait_for_status("east", serving=True)
    assert lab.exports("east")[VOLUME] == third and connect(third).pread(3, 0) == b"old"
    for earlier in first, second:
        with pytest.raises(nbd.Error):
            connect(earlier)


def test_exports_takes_no_name_from_a_standby_that_has_missed_a_restore(lab):
    small_lab(lab, hosts=2, set="replication.mirrors=off")
    lab.wait_until_on_every_copy()
    lab.kill("west-1")
    lab.wait_until_replicated()  # Or else the restore cannot rule out that it had a later image.
    lose_the_disk_and_restore(lab, yes=True)
    lab.kill("east-0", "west")  # With no etcd there, the shard is not left behind.
    lab.start("west-1")
    wait_until(lambda: lab.status("west")["committed_cut"], "the standby to open its copies")
    listed = lab.tidemark("exports", site="east", check=False).stdout
    assert "db001.data" in listed and VOLUME not in listed
    lab.kill("east-etcd")
    said = lab.tidemark("exports", site="east", check=False)
    assert VOLUME not in said.stdout and "db001.data" in said.stdout
    assert said.returncode == 1 and "mbx000 are left out" in said.stderr


def test_a_promotion_renames_the_exports_and_a_restore_that_loses_nothing_does_not(lab):
    lab.up(hosts=3, set="replication.mirrors=on")
    first, prepared = lab.exports("east")[VOLUME], lab.exports("west")[VOLUME]
    write_and_replicate(lab, b"old")
    lab.kill("east")
    lab.promote()
    with pytest.raises(nbd.Error):
        connect(prepared)
    assert lab.connect("west", VOLUME).pread(3, 0) == b"old"
    lab.start("east")
    lab.wait_for_status("east", state="fenced", problems=[])
    lab.tidemark("rejoin", site="east", yes=True)
    lab.wait_until_replicated("east")
    lab.tidemark("switchover", site="east", yes=True)
    second = lab.exports("east")[VOLUME]
    with pytest.raises(nbd.Error):
        connect(first)
    lab.wait_for_status("east", state="streaming", exposures=[])
    lab.stop("east-0")
    lose_the_disk_and_restore(lab)
    assert connect(second).pread(3, 0) == b"old"


def test_after_going_back_in_time_no_earlier_name_is_served(lab):
    lab.up(set=["history.window=4min", "history.interval=500ms"])
    prepared = lab.exports("west")[VOLUME]
    write_and_replicate(lab, b"old")
    before = next_point(lab)
    write_and_replicate(lab, b"new")
    lab.promote(at=before)
    with pytest.raises(nbd.Error):
        connect(prepared)
    assert lab.connect("west", VOLUME).pread(3, 0) == b"old"


@pytest.mark.parametrize("is_in_promotes_file", [False, True])
def test_a_volume_that_a_promotion_lost_does_not_come_back_under_its_name(lab, is_in_promotes_file):
    lab.up(hosts=1, volume_size="16MiB")
    lab.wait_for_status("west", promotable=True)
    lab.isolate("west-0", "west-1")
    older = lab.config.read_text()
    newer = older + '\n[[shards.mbx000.volumes]]\nname = "new.data"\nsize = "2MiB"\n'
    lab.config.write_text(newer)
    lab.tidemark("reload", site="east")
    lost = urlsplit(lab.exports("east")["new.data"]).path
    lab.kill("east")
    lab.reconnect("west-0", "west-1")
    lab.config.write_text(newer if is_in_promotes_file else older)
    lab.wait_for_status("west", promotable=True)
    lab.promote()
    lab.config.write_text(newer)
    lab.tidemark("reload", site="west")
    if is_in_promotes_file:
        assert "new.data" not in lab.exports("west")
        lab.tidemark("attach", site="west", yes=True)
    assert urlsplit(lab.exports("west")["new.data"]).path != lost


def test_a_shard_that_is_added_after_a_failback_does_not_use_plain_names(lab):
    lab.up(hosts=1, volume_size="16MiB")
    lab.wait_until_replicated()
    lab.promote()
    lab.wait_for_status("east", state="fenced", problems=[])
    lab.tidemark("rejoin", site="east", yes=True)
    lab.wait_until_replicated("east")
    lab.tidemark("switchover", site="east", yes=True)
    lab.wait_until_replicated()
    lab.config.write_text(lab.config.read_text() + """
[shards.later]
home = { east = "east-0", west = "west-0" }
volumes = [{ name = "new.data", size = "2MiB" }]
""")
    lab.tidemark("reload", site="east")
    lab.wait_for_status("east", serving=True)
    assert urlsplit(lab.exports("east")["new.data"]).path.startswith("/new.data@3.")


@pytest.mark.parametrize("first, second", [("mbx000", "mbx000"), ("new", "new"), ("mbx000", "new")])
def test_a_removed_volumes_client_does_not_reconnect_to_its_namesake(lab, first, second):
    lab.up(hosts=1, volume_size="16MiB")
    without = lab.config.read_text()

    def add_to(shard):
        head = '[shards.new]\nhome = { east = "east-0", west = "west-0" }\n' * (shard == "new")
        lab.config.write_text(
            f'{without}{head}[[shards.{shard}.volumes]]\nname = "box"\nsize = "1MiB"\n')
        lab.tidemark("reload", site="east")
    add_to(first)
    removed = lab.exports("east")["box"]
    lab.config.write_text(without)
    lab.tidemark("reload", site="east", yes=True)
    add_to(second)
    assert lab.connect("east", "box").pread(16, 0) == bytes(16)
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(removed)
