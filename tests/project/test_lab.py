"""The lab itself: if its faults were not real, the tests that use them would prove nothing."""

import ctypes
import os
import re
import select
import socket
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BIN, Lab, run, wait_until


def config_of(lab: Lab) -> dict:
    return tomllib.loads(lab.config.read_text())


def socket_at(lab: Lab, name: str, kind: int = socket.SOCK_DGRAM) -> socket.socket:
    """A socket on a running member's address, in its site's namespace."""
    member = lab.members()[name]

    def make() -> socket.socket:
        with open(f"/proc/{member['pid']}/ns/net") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        made = socket.socket(socket.AF_INET, kind)
        made.bind((member["address"], 0))
        made.settimeout(30)
        return made
    with ThreadPoolExecutor(1) as thread:  # Only that thread changes its namespace.
        return thread.submit(make).result()


def crossing_time(sender: socket.socket, receiver: socket.socket) -> float:
    sent = time.monotonic()
    sender.sendto(b"there", receiver.getsockname())
    assert receiver.recv(16) == b"there"
    return time.monotonic() - sent


def assert_dropped(sender: socket.socket, receiver: socket.socket) -> None:
    sender.sendto(b"lost", receiver.getsockname())
    assert select.select([receiver], [], [], 0.5)[0] == []


def etcdctl(lab: Lab, name: str, *arguments: str, check: bool = True):
    member, tls = lab.members()[name], lab.dir / "tls"
    return run("etcdctl", *arguments, check=check, command_timeout="2s", cacert=tls / "ca.crt",
               endpoints=f"https://{member['address']}:{member['port']}",
               cert=tls / "operator.crt", key=tls / "operator.key")


def claims_of(lab: Lab) -> list[Path]:
    claims = Path("/run/tidemark-lab").glob("*.claim")
    return [claim for claim in claims if os.path.realpath(claim) == str(lab.dir)]


def runs(pid: int) -> bool:
    return Path(f"/proc/{pid}/cwd").exists()


def test_config_spreads_volumes_and_gives_each_node_its_own_clock(lab):
    lab.up(no_start=True, hosts=3, databases=4, split=True, bandwidth_cap="10MB/s",
           set=["replication.cut_period=50ms", "nodes.east-1.clock_drift_ppm=7.5"])
    config = config_of(lab)
    homes = {volume["name"]: shard["home"]["east"]
             for shard in config["shards"].values() for volume in shard["volumes"]}
    assert sorted(config["shards"]) == ["mbx000", "mbx001", "mbx002"]
    assert [homes[f"db00{n}.log"] for n in range(4)] == ["east-0", "east-1", "east-2", "east-0"]
    assert [homes[f"db00{n}.data"] for n in range(4)] == ["east-1", "east-2", "east-0", "east-1"]
    assert config["replication"] == {"enabled": True, "bandwidth_cap": "10MB/s",
                                     "cut_period": "50ms"}
    assert config["nodes"]["east-1"]["clock_drift_ppm"] == 7.5
    assert len({node["clock_offset"] for node in config["nodes"].values()}) == 5
    assert {member["state"] for member in lab.members().values()} == {"down"}


def test_link_delays_limits_and_drops_while_the_host_reaches_both_sites(lab):
    lab.up(no_start=True, rtt="100ms")
    lab.start("east-etcd", "west-etcd")
    east, west = socket_at(lab, "east-etcd-0"), socket_at(lab, "west-etcd-0")
    assert crossing_time(east, west) >= 0.05

    lab.link("down")
    assert_dropped(east, west)
    assert_dropped(west, east)
    for name in ("east-etcd-0", "west-etcd-0"):
        wait_until(lambda: etcdctl(lab, name, "put", "key", "value"), f"{name} to answer")

    lab.link("up", rtt="400ms")
    assert crossing_time(west, east) >= 0.2
    lab.link(loss=100)
    assert_dropped(east, west)

    lab.link(loss=0, rtt="10ms", bandwidth="2MB/s")
    listener = socket_at(lab, "west-etcd-0", socket.SOCK_STREAM)
    listener.listen()
    sender = socket_at(lab, "east-etcd-0", socket.SOCK_STREAM)
    sender.connect(listener.getsockname())
    started = time.monotonic()
    with ThreadPoolExecutor(1) as thread:
        thread.submit(sender.sendall, bytes(2_500_000))
        assert len(listener.accept()[0].recv(2_500_000, socket.MSG_WAITALL)) == 2_500_000
    assert time.monotonic() - started >= 1


def test_isolated_member_neither_hears_nor_is_heard(lab):
    lab.up(no_start=True)
    lab.start("east-etcd")
    lone, second, third = (socket_at(lab, f"east-etcd-{n}") for n in range(3))
    lab.isolate("east-etcd-0")
    assert_dropped(lone, second)
    assert_dropped(second, lone)
    crossing_time(second, third)
    wait_until(lambda: etcdctl(lab, "east-etcd-1", "put", "key", "missed"), "a quorum of two")
    lab.reconnect("east-etcd-0")
    wait_until(lambda: "missed" in etcdctl(lab, "east-etcd-0", "get", "key").stdout, "its return")


def test_wiped_etcd_member_catches_up_and_a_wiped_cluster_starts_empty(lab):
    lab.up(no_start=True)
    lab.start("west-etcd")
    wait_until(lambda: etcdctl(lab, "west-etcd-0", "put", "key", "kept"), "a leader")
    lab.wipe("west-etcd-1")
    assert not Path(lab.members()["west-etcd-1"]["data_dir"]).exists()
    lab.start("west-etcd-1")
    lab.kill("west-etcd-0")
    wait_until(lambda: "kept" in etcdctl(lab, "west-etcd-1", "get", "key").stdout, "the key")

    lab.wipe("west")
    lab.start("west-etcd")
    assert wait_until(lambda: etcdctl(lab, "west-etcd-1", "get", "key"), "a leader").stdout == ""


def test_members_pause_die_and_return(lab):
    lab.up()
    assert lab.status("west")["promotable"]
    before = lab.members()
    lab.pause("east-0")
    assert lab.members()["east-0"]["state"] == "paused"
    lab.resume("east-0")
    assert lab.members() == before

    lab.kill("east")
    assert {name for name, member in before.items() if runs(member["pid"])} == {
        name for name in before if name.startswith("west")}
    lab.start("east")
    lab.wait()

    lab.pause("west-0")
    lab.stop("west-0")
    assert "west-0 is not running" in lab.command("wait", check=False).stderr
    pids = [member["pid"] for member in lab.members().values() if member["pid"]]
    lab.command("down")
    assert not any(map(runs, pids)) and not claims_of(lab)


def test_without_replication_only_the_east_runs_even_in_a_deep_folder(make_lab):
    lab = make_lab("deep folder " * 12)
    lab.up(no_replication=True)
    assert sorted(lab.members()) == ["east-0", "east-1"]
    volume = lab.connect("east", "db001.data")
    volume.pwrite(b"mail", 4096)
    assert volume.pread(6, 4095) == b"\0mail\0"


def test_labs_that_start_together_share_no_address(make_lab):
    labs = [make_lab() for _ in range(4)]
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda lab: lab.up(no_start=True), labs))
    addresses = [member["address"] for lab in labs for member in lab.members().values()]
    assert len(set(addresses)) == len(addresses) == 40
    assert "already" in labs[0].command("up", check=False).stderr
    assert len(claims_of(labs[0])) == 1


def test_up_shows_the_log_of_a_node_that_dies_and_leaves_nothing(lab):
    failed = lab.command("up", check=False, set="nodes.east-1.data_dir=/dev/null/east-1")
    assert failed.returncode == 1
    assert "east-1 is not running" in failed.stderr
    assert "/dev/null" in lab.log("east-1") and lab.log("east-1").splitlines()[-1] in failed.stderr
    assert not claims_of(lab)


def test_down_spares_a_process_that_took_over_a_pid(lab):
    lab.up(no_start=True)
    bystander = lab.spawn("bystander", "sleep", "600")
    (claims_of(lab)[0].with_suffix("") / "processes" / "east-0").write_text(f"{bystander.pid} 1\n")
    lab.command("down")
    assert bystander.poll() is None


def test_up_keeps_files_that_no_lab_made(lab):
    lab.dir.mkdir()
    lab.config.write_text("precious")
    assert "no lab made it" in lab.command("up", check=False).stderr
    assert lab.config.read_text() == "precious" and not claims_of(lab)


@pytest.mark.parametrize("options, complaint", [
    ({"volume_size": "large"}, "--volume-size"),
    ({"hosts": 0}, "--hosts"),
    ({"hosts": 1, "split": True}, "two hosts"),
    ({"jitter": "1s"}, "--jitter"),
    ({"set": "storage"}, "TABLE.KEY=VALUE"),
    ({"set": "storage.colour=blue"}, "colour"),
])
def test_bad_options_are_refused_by_name(lab, options, complaint):
    refused = lab.command("up", check=False, **options)
    assert refused.returncode != 0 and complaint in refused.stderr
    assert not claims_of(lab)


def test_demo_keeps_what_crossed_and_says_what_was_lost():
    story = run(BIN / "tidemark-lab", "demo", rate=300, healthy="2s",
                set="failover.move_after=5s").stdout
    assert 0 < story.find("a neighbour serves them") < story.find("The link drops"), story
    assert "The copy is consistent" in story
    kept = re.search(r"Kept: (\d+) of (\d+)", story)
    assert kept and 0 < int(kept[1]) < int(kept[2]), story


def test_only_a_disk_of_its_own_is_filled_and_down_unmounts_it(make_lab):
    shared, own = make_lab(), make_lab()
    shared.up(no_start=True)
    assert "--disk-size" in shared.fill("west-0", check=False).stderr
    assert "no snapshot" in shared.roll_back("west-0", check=False).stderr

    own.up(no_start=True, disk_size="8MiB")
    file = own.dir / "data" / "west-0" / "file"
    file.write_text("old")
    own.snapshot("west-0")
    own.fill("west-0")
    with pytest.raises(OSError, match="No space left"):
        file.write_bytes(bytes(65536))
    own.free("west-0")
    file.write_bytes(bytes(65536))
    own.roll_back("west-0")
    assert file.read_text() == "old"
    own.command("down")
    assert not file.parent.is_mount()


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_power_cut_keeps_only_what_was_synced(lab, file_system):
    lab.up(no_start=True, hosts=1, standby_nodes=1, disks=file_system, disk_size="512MiB")
    path = lab.dir / "data" / "east-0" / "file"
    with open(path, "wb", buffering=0) as file:
        file.write(b"a" * 8192)
        os.fsync(file.fileno())
        os.pwrite(file.fileno(), b"b" * 4096, 0)
    lab.power_cut("east-0")
    assert path.read_bytes() == b"a" * 8192


def test_power_cut_tears_what_the_device_had_not_flushed(lab):
    lab.up(no_start=True, hosts=1, standby_nodes=1, disks="ext4", disk_size="64MiB")
    path = lab.dir / "data" / "east-0" / "file"
    run("dd", "if=/dev/zero", f"of={path}", "bs=1M", "count=1", "conv=fsync")
    run("dd", "if=/dev/urandom", f"of={path}", "bs=1M", "count=1", "conv=notrunc", "oflag=direct")
    lab.power_cut("east-0")
    content = path.read_bytes()
    assert {any(content[at:at + 512]) for at in range(0, 1 << 20, 512)} == {True, False}


def test_slow_delays_a_disk_or_hangs_it_until_it_is_sound_again(lab):
    lab.up(no_start=True, hosts=1, standby_nodes=1, disks="ext4", disk_size="64MiB")

    def sync() -> float:
        began = time.monotonic()
        run("dd", "if=/dev/zero", f"of={lab.dir}/data/east-0/file", "count=1", "conv=fsync")
        return time.monotonic() - began
    lab.slow("east-0", disk="300ms")
    assert sync() > 0.6  # A write, and a flush.
    lab.slow("east-0", disk="hung")
    with ThreadPoolExecutor(1) as thread:
        hung = thread.submit(sync)
        time.sleep(2)
        was_done = hung.done()
        lab.slow("east-0")
        assert not was_done and hung.result() > 1


def test_slow_delays_packets_and_takes_the_processor(lab):
    lab.up(hosts=1, standby_nodes=1)

    def answer_time() -> float:
        began = time.monotonic()
        etcdctl(lab, "west-etcd-0", "endpoint", "status")
        return time.monotonic() - began
    lab.slow("west-etcd-0", network="200ms")
    assert answer_time() > 0.6  # TCP, TLS and the answer.
    lab.slow("west-etcd-0", cpu="1%")
    wait_until(lambda: lab.members()["west-etcd-0"]["state"] == "paused", "a pause")
    lab.slow("west-etcd-0")
    assert {lab.members()["west-etcd-0"]["state"] for _ in range(5)} == {"running"}
    refused = lab.power_cut("east-0", check=False)
    assert refused.returncode == 1 and "up --disks" in refused.stderr
