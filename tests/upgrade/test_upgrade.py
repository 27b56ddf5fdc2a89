"""Changing builds: node by node under load, on stored data, and with versions that are unknown."""

import os
import signal
import socketserver
import ssl
import struct
import subprocess
import threading
from pathlib import Path

import pytest

import stored_data
from harness import BIN, run, wait_until, xxh3
from stored_data import COMMITTED, SIZE, UNSENT, VOLUMES

ARCHIVES = sorted((Path(__file__).parents[1] / "stored").glob("version-*.tar.xz"))
FIRST = Path(__file__).parents[1] / "stored" / "version-1.tar.xz"


def start_nodes(group, *sites):
    for site in sites:
        for index in range(3):
            group.start_node(f"{site}-{index}")


def assert_holds(group, site, last_round):
    wait_until(lambda: group.status(site)["serving"], f"{site} to serve")
    for volume in VOLUMES:
        image = group.connect(site, volume).pread(SIZE, 0)
        assert image == stored_data.content(volume, last_round), volume


def wait_for_problem(group, site, text):
    def problems_name_it():
        problems = group.status(site)["problems"]
        assert any(text in problem for problem in problems), problems
        return True
    wait_until(problems_name_it, text)


def test_nodes_move_to_another_build_one_at_a_time_under_load(group):
    """TIDEMARK_OLD names the program to start from. The default is this one, stripped."""
    old = Path(os.environ.get("TIDEMARK_OLD", group.scratch / "old-tidemark"))
    if "TIDEMARK_OLD" not in os.environ:
        run("strip", "-o", old, BIN / "tidemark")
    group.program = group.command_program = old  # Today's `init` writes keys that it may not know.
    group.init(**({} if "TIDEMARK_OLD" in os.environ else {"source_copies": 2}))
    group.command_program = BIN / "tidemark"
    group.start()
    group.program = BIN / "tidemark"
    line = group.workload("load", "east", rate=500, duration="10min", watch_lag="west")
    with subprocess.Popen(line) as load:
        try:
            wait_until(lambda: list(group.scratch.glob("record/*")), "the load to start")
            for node in [f"{site}-{index}" for site in ("west", "east") for index in range(3)]:
                group.processes[node].terminate()
                assert group.processes[node].wait() == 0
                group.wait_until_replicated()  # The others go on without it.
                group.start_node(node)
                wait_until(lambda: group.status("east")["serving"]
                           and not group.status(node[:4])["problems"], f"{node} to be back")
                group.wait_until_replicated()
                wait_until(lambda: "only good copy" not in str(group.status("west")["exposures"]),
                           "two copies of every shard")
        finally:
            load.send_signal(signal.SIGINT)
    assert load.returncode == 0
    group.wait_until_replicated()
    group.kill("east")
    group.tidemark("promote", site="west", yes=True)
    run(*group.workload("check", "west", expect_all=True))


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_stored_standby_is_promoted_at_its_committed_cut(group, archive):
    stored_data.unpack(archive, group, "west")
    start_nodes(group, "west")
    wait_until(lambda: group.status("west")["promotable"], "the stored image")
    group.tidemark("promote", site="west", yes=True)
    assert_holds(group, "west", COMMITTED)


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_stored_source_serves_and_sends_its_backlog(group, archive):
    stored_data.unpack(archive, group, "east", "west")
    start_nodes(group, "east")
    group.confirm("east")
    assert_holds(group, "east", UNSENT)
    # A change log that cannot be read is dropped in silence, and checksums take its place.
    assert group.status("east")["backlog_bytes"] >= 24 * stored_data.BLOCK
    start_nodes(group, "west")
    group.wait_until_replicated()
    group.kill("east")
    group.tidemark("promote", site="west", yes=True)
    assert_holds(group, "west", UNSENT)


def superblock_of_version_5(content):
    for slot in (0, 256 << 10):
        struct.pack_into("<I", content, slot + 16, 5)
        body_bytes, = struct.unpack_from("<I", content, slot + 20)
        covered = bytes(content[slot + 8:slot + 32 + body_bytes])
        struct.pack_into("<Q", content, slot, xxh3(covered))


def change_log_of_version_3(content):
    struct.pack_into("<Q", content, 8, 3)


@pytest.mark.parametrize("site, name, rewrite, complaint", [
    ("east", "superblock", superblock_of_version_5, "format version 5"),
    ("west", "superblock", superblock_of_version_5, "format version 5"),
    ("east", "backlog/epoch-1/changes", change_log_of_version_3, "change log of version 3"),
])
def test_unknown_disk_format_is_refused_by_name_and_kept(group, site, name, rewrite, complaint):
    stored_data.unpack(FIRST, group, site)
    shard = group.scratch / "data" / f"{site}-0" / "shards" / "shard-0"
    known = (shard / name).read_bytes()
    unknown = bytearray(known)
    rewrite(unknown)
    (shard / name).write_bytes(unknown)
    start_nodes(group, site)
    wait_for_problem(group, site, complaint)
    assert (shard / name).read_bytes() == unknown

    group.processes[f"{site}-0"].kill()
    group.processes[f"{site}-0"].wait()
    (shard / name).write_bytes(known)
    group.start_node(f"{site}-0")
    if site == "west":
        wait_until(lambda: group.status("west")["promotable"], "the stored image")
        group.tidemark("promote", site="west", yes=True)
    else:
        group.confirm("east")
    assert_holds(group, site, COMMITTED if site == "west" else UNSENT)


def test_peer_of_an_unknown_version_is_refused_by_name(group):
    stored_data.unpack(FIRST, group, "east")
    tls = group.etc("west-0") / "tls"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls / "west-0.crt", tls / "west-0.key")

    class LaterBuild(socketserver.BaseRequestHandler):
        def handle(self):
            with context.wrap_socket(self.request, server_side=True) as peer:
                peer.sendall(b"TMCH" + struct.pack("<I", 2))
                while peer.recv(4096):
                    pass

    with socketserver.ThreadingTCPServer((group.hosts["west"][0], 7400), LaterBuild) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            start_nodes(group, "east")
            group.confirm("east")
            for site in ("east", "west"):  # As a node sees it, and as a command does.
                wait_for_problem(group, site, "channel version 2, and this program only version 1")
            assert_holds(group, "east", UNSENT)
        finally:
            group.kill("east")
            server.shutdown()
