"""`tidemark init`, `certs renew` and `doctor`, as docs/deployment.md uses them."""

import os
import random
import re
import select
import shutil
import socket
import ssl
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness import BIN, run, wait_until

MIB = 1 << 20


def files_in(folder):
    return {str(path.relative_to(folder)): path.read_bytes()
            for path in folder.rglob("*") if path.is_file()}


def has_finding(report, verdict, topic, text=""):
    return re.search(rf"^{verdict} +{topic} .*{text}", report.stdout, re.MULTILINE)


def test_init_spreads_800_volumes_and_gives_each_host_only_its_own_keys(group):
    group.init(source_hosts=[f"mbx{i}.example.org" for i in range(60)],
               standby_hosts=[f"2001:db8::{i + 1}" for i in range(20)],
               databases=[f"db{i:03}" for i in range(400)])
    shards = tomllib.loads((group.dir / "cluster.toml").read_text())["shards"].values()
    assert {len(shard["databases"]) for shard in shards} == {6, 7}
    assert sorted(shard["home"]["west"] for shard in shards) == sorted(
        3 * [f"west-{i}" for i in range(20)])
    # It has no such key, so it calls nobody.
    checked = run(BIN / "tidemark", "doctor", config=group.dir / "cluster.toml", name="nobody",
                  check=False)
    assert has_finding(checked, "ok", "config", "60 shards, 800 volumes")

    def keys(bundle):
        return sorted(path.stem for path in (group.dir / bundle).rglob("*.key"))
    assert keys("hosts/mbx0.example.org") == ["east-0", "east-etcd-0"]
    assert keys("hosts/mbx59.example.org") == ["east-59"]
    assert keys("operator") == ["operator"]
    assert len(keys("hosts")) == 60 + 20 + 6
    assert {path.stat().st_mode & 0o777 for path in group.dir.rglob("*.key")} == {0o600}


def test_init_takes_ranges_and_lists_from_a_windows_file(group):
    group.init(source_hosts="\ufeff127.0.1.9..127.0.1.10\r\nMBX3\r\n", standby_hosts="::1, [::2]",
               standby_etcd="::1", databases=["db08..db10\r", "archive\r"], http=True)
    config = tomllib.loads((group.dir / "cluster.toml").read_text())
    hosts = ["127.0.1.9", "127.0.1.10", "mbx3", "[::1]", "[::2]"]
    assert [node["address"] for node in config["nodes"].values()] == [f"{h}:7400" for h in hosts]
    assert [shard["databases"] for shard in config["shards"].values()] == [
        ["db08", "db09"], ["db10"], ["archive"]]
    shutil.copytree(Path(__file__).parents[2] / "monitoring", group.dir, dirs_exist_ok=True)
    checked = run("promtool", "check", "config", group.dir / "prometheus.yml")
    assert "alerts.yml" in checked.stdout and "WARNING" not in checked.stdout + checked.stderr
    assert re.findall('"(.*)"', (group.dir / "tidemark-targets.yml").read_text()) == [
        f"{host}:7403" for host in hosts]


def test_a_wrong_command_line_is_unknown_to_a_monitor():
    assert run(BIN / "tidemark", "status", "--check", check=False).returncode == 3
    mistyped = run(BIN / "tidemark", "stauts", check=False)
    assert mistyped.returncode == 3
    assert '"stauts" is not a command' in mistyped.stderr and "switchover" in mistyped.stderr


def test_init_turns_the_history_on_and_says_what_disk_it_takes(group):
    said = group.init(history="1000s", history_size="5GB").stdout
    config = tomllib.loads((group.dir / "cluster.toml").read_text())
    assert config["history"] == {"window": "1000s", "size": "5GB"}
    assert "10 GB on a standby host" in said and "5 MB/s" in said


def test_init_never_overwrites(group):
    group.init()
    before = files_in(group.dir)
    again = group.init(check=False, group="other")
    assert again.returncode == 1 and "exists" in again.stderr
    assert files_in(group.dir) == before


@pytest.mark.parametrize("arguments, options, complaint", [
    ([], {"log_size": "1G"}, "log_size"),
    ([], {"databases": "db1,db1"}, "already defined"),
    ([], {"databases": "db9..db1"}, "rising range"),
    ([], {"data_size": "2048"}, "add a unit"),
    ([], {"source_hosts": "127.0.1.1-3"}, "is not a host"),
    ([], {"source_hosts": "127.0.1.1:7400"}, "no port"),
    ([], {"source_hosts": "a,A"}, "has a twice"),
    ([], {"standby": "east"}, "different names"),
    ([], {"source_hosts": "../elsewhere"}, "../elsewhere"),
    ([], {"source_hosts": "a,b"}, "Give --source-etcd three hosts"),
    ([], {"standby_hosts": "a"}, "Give --standby-etcd three hosts"),
    ([], {"source_hosts": "a,b", "standby_hosts": "b"}, "b is in both sites"),
    ([], {"group": 'x"\ny = 1'}, "cannot be a name"),
    ([], {"data_dir": "data"}, "absolute"),
    (["--adopt", "v", "1MiB", "stranger", "/dev/v"], {}, "not among --source-hosts"),
    (["--adopt", "v", "1MiB"], {}, "four words"),
])
def test_init_refuses_a_bad_plan_and_leaves_nothing(group, arguments, options, complaint):
    refused = group.init(*arguments, check=False, **options)
    assert refused.returncode == 1 and complaint in refused.stderr
    assert not group.dir.exists()


def test_two_sites_made_by_init_fail_over(group):
    group.init()
    group.start()
    run(*group.workload("load", "east", rate=500, duration="2s"))
    report = wait_until(lambda: (seen := group.doctor("east-1")).returncode == 0 and seen, "health")
    for topic in ["certificates", "east etcd", "west nodes", "east link", "buffers"]:
        assert has_finding(report, "ok", topic), report.stdout
    assert has_finding(report, "(ok|WARN)", "east clocks"), report.stdout
    group.wait_until_replicated()

    group.kill("east")
    report = group.tidemark("doctor", check=False)
    assert report.returncode == 1
    assert has_finding(report, "FAIL", "east etcd", "Start tidemark-etcd"), report.stdout
    assert has_finding(report, "FAIL", "east nodes", "east-0, east-1"), report.stdout
    assert has_finding(report, "FAIL", "west link", "shard-0"), report.stdout

    group.tidemark("promote", site="west", yes=True)
    run(*group.workload("check", "west", expect_all=True))


def test_a_hosts_own_key_looks_but_gives_no_orders_and_opens_only_its_sites_etcd(group):
    group.init()
    group.start()

    def on_host(*arguments):
        return run("env", f"TIDEMARK_CONFIG={group.etc('east-1')}/cluster.toml", BIN / "tidemark",
                   *arguments, site="west", check=False)
    wait_until(lambda: "can be promoted" in on_host("status").stdout, "a status")
    assert len(on_host("exports").stdout.splitlines()) == 6
    assert "operator" in on_host("promote", "--yes").stderr

    def may_write(holder, site):
        tls = group.dir / "tls"
        return run("etcdctl", "put", "/tidemark/probe", "x", cacert=tls / "ca.crt",
                   cert=tls / f"{holder}.crt", key=tls / f"{holder}.key", check=False,
                   endpoints=f"https://{group.hosts[site][0]}:7401").returncode == 0
    for holder, site in [("operator", "east"), ("operator", "west"), ("west-1", "west")]:
        wait_until(lambda: may_write(holder, site), f"{holder} to be admitted in {site}")
    assert not may_write("east-1", "west")
    assert not may_write("west-etcd-0", "east")


def test_node_waits_for_a_late_device_and_tells_systemd_once_it_serves(device, group):
    late = Path("/dev") / group.scratch.name
    group.init("--adopt", "old.log", "8MiB", group.hosts["east"][0], late)
    group.copy_bundles_out()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(group.scratch / "notify"))
        systemd.settimeout(60)
        group.start_node("east-0", NOTIFY_SOCKET=systemd.getsockname())
        with ThreadPoolExecutor() as pool:
            pool.submit(group.start, but="east-0")
            wait_until(lambda: "waiting" in (group.scratch / "east-0.log").read_text(), "a notice")
            assert not select.select([systemd], [], [], 0)[0]
            late.symlink_to(device)
            try:
                assert systemd.recv(100) == b"READY=1"
                nbd.NBD().connect_uri(
                    f"nbd+unix:///old.log?socket={group.scratch}/data/east-0/nbd.sock")
            finally:
                late.unlink()


@pytest.fixture
def device(tmp_path):
    """A block device of 8 MiB of random bytes."""
    (tmp_path / "backing").write_bytes(random.Random(1).randbytes(8 * MIB))
    path = run("losetup", "--find", "--show", tmp_path / "backing").stdout.strip()
    yield path
    run("losetup", "--detach", path)


def test_adopted_file_and_device_reach_the_standby_with_their_data(device, group):
    image = group.scratch / "old mail's $raw.img"
    image.write_bytes(random.Random(2).randbytes(4 * MIB))
    with open(device, "rb") as opened:
        expected = {"old.log": bytearray(opened.read()), "old.data": bytearray(image.read_bytes())}
    east = group.hosts["east"]
    group.init("--adopt", "old.log", "8MiB", east[0], device,
               "--adopt", "old.data", "4MiB", east[1], image,
               databases=None, log_size=None, data_size=None)
    group.start()
    assert has_finding(group.doctor("east-0"), "ok", "adopted", device)
    for volume, content in expected.items():
        handle = group.connect("east", volume)
        handle.pwrite(b"new", 1000)
        handle.zero(MIB, MIB + 512)
        content[1000:1003] = b"new"
        content[MIB + 512:2 * MIB + 512] = bytes(MIB)
    group.wait_until_replicated()

    def device_content():
        with open(device, "rb") as opened:
            return opened.read()
    wait_until(lambda: device_content() == expected["old.log"], "the writes to reach the device")
    group.kill("east")
    group.tidemark("promote", site="west", yes=True)
    for volume, content in expected.items():
        assert group.connect("west", volume).pread(len(content), 0) == content


def test_a_growth_that_a_device_lacks_is_refused_and_changes_nothing(device, lab):
    lab.up(hosts=1, volume_size="8MiB", no_start=True)
    adopted = f'name = "db000.data"\npaths = {{ east-0 = "{device}" }}\n'
    right = lab.config.read_text().replace('name = "db000.data"\n', adopted)
    lab.config.write_text(right)
    lab.start("all")
    lab.wait()
    lab.config.write_text(re.sub(f'({re.escape(adopted)}size = )".*"', r'\1"16MiB"', right))
    for is_dry in True, False:
        refused = lab.tidemark("reload", site="east", dry_run=is_dry, check=False)
        assert refused.returncode != 0 and device in refused.stderr

    lab.config.write_text(right)
    lab.tidemark("reload", site="east")
    for node in "west-0", "west-1":
        assert lab.volume_file(node, "mbx000", "db000.data").stat().st_size == 8 * MIB
    lab.kill("west-0", "west-1")
    lab.start("west")
    lab.wait_until_replicated()


def test_zeroes_reach_a_device_over_pages_that_are_not_written_back(device, group):
    group.init("--adopt", "old.log", "8MiB", group.hosts["east"][0], device)
    group.start()
    with open(device, "r+b", buffering=0) as opened:
        expected = bytearray(opened.read())
        # As the node's own last writes do, these leave pages that the kernel will not drop.
        for offset in (MIB + 4096, 3 * MIB, 6 * MIB - 1):
            os.pwrite(opened.fileno(), expected[offset:offset + 1], offset)
        handle = group.connect("east", "old.log")
        handle.zero(5 * MIB, MIB)
        expected[MIB:6 * MIB] = bytes(5 * MIB)
        wait_until(lambda: os.pread(opened.fileno(), 8 * MIB, 0) == expected,
                   "the zeroes to reach the device")
    assert group.status("east")["serving"]


def test_a_device_is_never_both_mounted_and_served(device, group):
    def mount_and(*command):  # In a namespace, so that the mount ends with the command.
        return run("unshare", "--mount", "sh", "-c", 'mount "$0" /mnt && exec "$@"', device,
                   *command, check=False)
    run("mkfs.ext4", "-q", device)
    group.init("--adopt", "old.log", "8MiB", group.hosts["east"][0], device)
    group.copy_bundles_out()
    for index in range(3):
        group.start_etcd(f"east-{index}")
    refused = mount_and("timeout", 60, BIN / "tidemark", "node", "--name=east-0",
                        f"--config={group.etc('east-0')}/cluster.toml")
    assert refused.returncode == 1 and f"{device} is mounted" in refused.stderr
    group.kill("east")
    group.start()
    assert "busy" in mount_and("true").stderr


def test_certificates_are_renewed_under_load_with_no_restart(group):
    group.init()
    run(BIN / "tidemark", "certs", "renew", dir=group.dir, days=2)
    group.start()
    assert has_finding(group.doctor("east-0"), "WARN", "certificates", "within 2 days")
    tls = group.config.parent / "tls"
    context = ssl.create_default_context(cafile=tls / "ca.crt")
    context.load_cert_chain(tls / "operator.crt", tls / "operator.key")

    def expiries():
        for host in sum(group.hosts.values(), []):
            for port in [7400, 7401, 7402]:  # The node, and etcd for clients and for peers.
                with context.wrap_socket(socket.create_connection((host, port)),
                                         server_hostname=host) as connection:
                    shown = connection.getpeercert() or {}
                    yield ssl.cert_time_to_seconds(str(shown["notAfter"]))

    old = max(expiries())
    with subprocess.Popen(group.workload("load", "east", rate=500, duration="6s")) as load:
        wait_until(lambda: list(group.scratch.glob("record/*")), "the load to start")
        run(BIN / "tidemark", "certs", "renew", dir=group.dir)
        group.copy_bundles_out()
        assert min(expiries()) > old + 365 * 86400
    assert load.returncode == 0
    assert has_finding(group.doctor("east-0"), "ok", "certificates")
    group.wait_until_replicated()
    assert all(process.poll() is None for process in group.processes.values())
    group.tidemark("promote", site="west", yes=True)
    run(*group.workload("check", "west", expect_all=True))


def test_renewal_takes_etcd_from_a_host_that_has_left_it(group):
    group.init()
    stays, _, leaves = group.hosts["east"]
    config = group.dir / "cluster.toml"
    config.write_text(config.read_text().replace(f"{leaves}:7401", "192.0.2.9:7401"))
    run(BIN / "tidemark", "certs", "renew", dir=group.dir)
    hosts = (stays, leaves, "192.0.2.9")
    assert [(group.dir / "hosts" / host / "etcd.env").exists() for host in hosts] == [
        True, False, True]


def test_renewal_needs_the_authority(group):
    group.init()
    before = files_in(group.dir)
    refused = run(BIN / "tidemark", "certs", "renew", dir=group.dir / "operator", check=False)
    assert refused.returncode == 1 and "ca.key" in refused.stderr
    assert files_in(group.dir) == before


def test_doctor_names_what_is_wrong_on_a_host(group):
    large = group.scratch / "large.img"
    large.write_bytes(b"mail".ljust(2 * MIB, b"\0"))
    host = group.hosts["east"][0]
    group.init("--adopt", "lost", "1MiB", host, group.scratch / "no such file",
               "--adopt", "large", "1MiB", host, large, data_size="1PiB", source_etcd=host)
    group.init(dir=group.scratch / "stranger")
    group.copy_bundles_out()
    tls = group.etc("east-0") / "tls"
    (tls / "east-0.key").chmod(0o644)
    (tls / "ca.key").write_bytes((group.dir / "tls/ca.key").read_bytes())
    (tls / "east-etcd-0.crt").write_bytes(
        (group.scratch / "stranger/tls/east-etcd-0.crt").read_bytes())

    report = group.doctor("east-0")
    assert report.returncode == 1
    for finding in [("WARN", "config", "three members"),
                    ("FAIL", "file modes", "east-0.key"),
                    ("WARN", "certificates", "ca.key is on a node's host"),
                    ("FAIL", "certificates", "east-etcd-0.crt does not pass"),
                    ("FAIL", "adopted", "lost: .*No such file"),
                    ("FAIL", "adopted", "2097152 bytes"),
                    ("WARN", "disk space", "add space")]:
        assert has_finding(report, *finding), (finding, report.stdout)
    assert not (group.scratch / "data").exists()


def test_doctor_notices_an_etcd_that_it_shares(group):
    host = group.hosts["east"][0]
    group.init(source_etcd=host)
    group.copy_bundles_out()
    group.start_etcd("east-0")
    report = wait_until(lambda: has_finding(seen := group.doctor("east-0"), "ok", "east etcd")
                        and seen, "etcd")
    assert "compaction" not in report.stdout
    tls = group.config.parent / "tls"
    run("etcdctl", "put", "/another/program", "x", endpoints=f"https://{host}:7401",
        cacert=tls / "ca.crt", cert=tls / "operator.crt", key=tls / "operator.key")
    assert has_finding(group.doctor("east-0"), "WARN", "east etcd", "--auto-compaction-mode")


def test_doctor_notices_members_of_etcd_that_are_separate_clusters(group):
    group.init()
    group.copy_bundles_out()
    for index, host in enumerate(group.hosts["east"]):
        group.start_etcd(f"east-{index}",
                         ETCD_INITIAL_CLUSTER=f"east-etcd-{index}=https://{host}:7402")
    wait_until(lambda: has_finding(group.doctor("east-0"), "FAIL", "east etcd", "3 separate"),
               "the finding")


def test_doctor_blames_a_stopped_shard_and_not_the_link(group):
    group.init("--adopt", "lost", "1MiB", group.hosts["east"][0], group.scratch / "no such file")
    group.copy_bundles_out()
    for index in range(3):
        group.start_etcd(f"east-{index}")
    group.start_node("east-0")
    report = wait_until(lambda: has_finding(seen := group.doctor("east-0"), "FAIL", "east shards",
                                            "No such file.*restart tidemark@east-0") and seen,
                        "the finding")
    assert not has_finding(report, "FAIL", "east link")


def test_a_file_behind_a_loop_device_is_not_adopted(device, group, tmp_path):
    group.init("--adopt", "old.log", "8MiB", group.hosts["east"][0], tmp_path / "backing")
    group.copy_bundles_out()
    for index in range(3):
        group.start_etcd(f"east-{index}")
    group.start_node("east-0")
    assert group.processes["east-0"].wait(60) == 1
    assert f"is in use by {device}" in (group.scratch / "east-0.log").read_text()


def test_a_renewed_bundle_has_each_etcd_members_address_and_keeps_other_edits(group):
    group.init()
    old, config = group.hosts["west"][1], group.dir / "cluster.toml"
    new = old.rpartition(".")[0] + ".41"
    settings = group.dir / "hosts" / group.hosts["west"][2] / "etcd.env"
    edited = settings.read_text().replace('"warn"', '"info"')
    settings.write_text(edited)
    config.write_text(config.read_text().replace(old, new))
    run(BIN / "tidemark", "certs", "renew", dir=group.dir)
    assert settings.read_text() == edited.replace(old, new) != edited
