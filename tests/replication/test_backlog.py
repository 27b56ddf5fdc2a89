"""First copies, bursts, outages and the bandwidth cap."""

import json
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.programs import BIN, run, wait_until

MIB = 1 << 20
VOLUME = "db000.data"
ONE_DATABASE = {"hosts": 1, "databases": 1, "standby_nodes": 1, "volume_size": "256MiB"}


def shards(lab):
    status = json.loads(lab.tidemark("status", site="east", json=True, details=True).stdout)
    return [shard for node in status["nodes"].values() for shard in node["shards"]]


def total(lab, counter):
    return sum(int(shard[counter]) for shard in shards(lab))


def seed(lab, node, runs):
    """Writes `runs`, by offset, into a volume that is otherwise a hole. Returns its content."""
    content = bytearray(256 * MIB)
    path = lab.volume_file(node, "mbx000", VOLUME)
    path.parent.mkdir(parents=True)
    with open(path, "wb") as file:
        file.truncate(len(content))
        for offset, data in runs.items():
            file.seek(offset)
            file.write(data)
            content[offset:offset + len(data)] = data
    return content


def assert_promoted_copy_is(lab, content):
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote("west")
    volume = lab.connect("west", VOLUME)
    for offset in range(0, len(content), 4 * MIB):
        is_equal = volume.pread(4 * MIB, offset) == content[offset:offset + 4 * MIB]
        assert is_equal, f"the 4 MiB at {offset} differ"


def test_first_copy_runs_under_writes_and_skips_holes_and_zeroes(lab):
    rng = random.Random(1)
    lab.up(**ONE_DATABASE, journal_size="1MiB", bandwidth="5MB/s", no_start=True)
    content = seed(lab, "east-0", {0: rng.randbytes(8 * MIB), 32 * MIB: bytes(64 * MIB),
                                   200 * MIB + 512: rng.randbytes(8 * MIB)})
    lab.link("down")
    # Only the operator can say that this is a first start, with the standby out of reach.
    (lab.volume_file("east-0", "mbx000", VOLUME).parents[1] / "trust-this-disk").touch()
    lab.start("all")
    lab.wait_for_status("east", serving=True)
    volume = lab.connect("east", VOLUME)
    lab.link("up")
    written = 0
    deadline = time.monotonic() + 120
    while not lab.status("west")["promotable"]:
        assert time.monotonic() < deadline, "the first copy does not end"
        for _ in range(20):
            offset = rng.choice([0, 32 * MIB, 128 * MIB, 200 * MIB]) + rng.randrange(8 * MIB)
            content[offset:offset + 3000] = data = rng.randbytes(3000)
            volume.pwrite(data, offset)
            written += len(data)
    assert written > 0
    # A write that the comparison sees may bring its whole block.
    assert 15 * MIB < total(lab, "shipped_bytes") < 32 * MIB + written
    assert_promoted_copy_is(lab, content)


def test_seeded_standby_gets_only_what_differs(lab):
    rng = random.Random(2)
    shipped_disk = {0: rng.randbytes(64 * MIB)}
    lab.up(**ONE_DATABASE, no_start=True)
    since = {offset: rng.randbytes(4096) for offset in (MIB, 30 * MIB + 100, 100 * MIB)}
    content = seed(lab, "east-0", shipped_disk | since)
    seed(lab, "west-0", shipped_disk | {150 * MIB: rng.randbytes(MIB)})
    lab.start("all")
    lab.wait()
    assert 3 * 4096 <= total(lab, "shipped_bytes") <= MIB
    assert_promoted_copy_is(lab, content)


@pytest.mark.parametrize("spool_size, save_size", [("1GiB", "0B"), ("0B", "1GiB"), ("0B", "0B")])
def test_resync_keeps_its_progress_while_the_link_flaps(lab, spool_size, save_size):
    lab.up(split=True, journal_size="1MiB", save_size=save_size, bandwidth="4MB/s",
           set=f"storage.spool_size={spool_size}")
    lab.link("down")
    lab.load(rate="8MB/s", duration="5s", content="encrypted")
    # A slow disk takes less of that load, but each flap still drops what was in flight.
    while total(lab, "journaled_bytes") < 32 * MIB:
        lab.load(after=lab.record, rate="8MB/s", duration="1s", content="encrypted")
    load = lab.start_load(after=lab.record, rate="200kB/s", duration="10min", content="encrypted")
    for _ in range(3):
        left = lab.status("east")["backlog_bytes"]
        lab.link("up")
        wait_until(lambda: lab.status("east")["backlog_bytes"] < left * 0.8, "progress", 60)
        lab.link("down")
        lab.wait_for_status("east", state="disconnected")
        assert lab.status("west")["promotable"]
    lab.link("up")
    lab.wait_for_status("east", state="streaming")
    load.terminate()
    assert load.wait() == 0
    lab.wait_until_replicated()
    assert total(lab, "shipped_bytes") < 1.5 * total(lab, "journaled_bytes")
    lab.kill("east")
    lab.promote("west")
    lab.check("west", expect_all=True)


def write_through(volume, content, rng, begin_mib, end_mib):
    for offset in range(begin_mib * MIB, end_mib * MIB, MIB):
        content[offset:offset + MIB] = data = rng.randbytes(MIB)
        volume.pwrite(data, offset)


def test_backlog_gives_its_disk_space_to_writes(lab):
    rng = random.Random(3)
    lab.up(**ONE_DATABASE, journal_size="4MiB", disk_size="192MiB")
    volume, content = lab.connect("east", VOLUME), bytearray(256 * MIB)
    write_through(volume, content, rng, 0, 24)
    lab.wait_until_replicated()
    lab.link("down")
    for _ in range(3):
        write_through(volume, content, rng, 0, 24)
    assert total(lab, "spooled_bytes") > 64 * MIB
    held = []
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write_through, volume, content, rng, 24, 130)
        while not writing.done():
            held.append(total(lab, "spooled_bytes"))
    writing.result()
    held.append(total(lab, "spooled_bytes"))
    # A second after it has gone, a new log may begin with what the journal holds.
    assert min(held) <= 4 * MIB, held
    lab.link("up")
    assert_promoted_copy_is(lab, content)


def test_image_advances_through_a_backlog_after_its_source_is_killed(lab):
    lab.up(hosts=2, journal_size="4MiB", bandwidth="4MB/s")
    lab.link("down")
    lab.load(rate="4MB/s", duration="8s", content="encrypted", no_overwrite=True)
    lab.kill("east-0", "east-1")
    lab.link("up")
    lab.start("east-0", "east-1")
    cuts = set()

    def is_caught_up():
        status = lab.status("west")
        if status["lag_seconds"] is not None and status["lag_seconds"] < 2:
            return True
        cuts.add(status["committed_cut"] // 32)
        return False
    wait_until(is_caught_up, "the backlog to drain", 120)
    assert len(cuts) >= 4
    lab.kill("east")
    lab.promote("west")
    lab.check("west", expect_all=True)


def test_cap_is_held_to_and_can_be_lifted_while_running(lab):
    lab.up(bandwidth_cap="100MB/s")
    lab.tidemark("limit", "200kB/s", site="east")

    def is_capped():
        status = json.loads(lab.tidemark("status", site="east", json=True, details=True).stdout)
        return all(node["bandwidth_cap"] == "200000" for node in status["nodes"].values())
    wait_until(is_capped, "every node to hear of the cap", 60)
    began, before = time.monotonic(), total(lab, "wire_bytes")
    lab.load(rate="10MB/s", duration="5s", content="encrypted", no_overwrite=True)
    sent = total(lab, "wire_bytes") - before
    assert 0 < sent < 200_000 * (time.monotonic() - began + 2)
    lab.tidemark("limit", "none", site="east")
    lab.wait_until_replicated()  # Under the cap this would take four minutes.
    lab.kill("east")
    lab.promote("west")
    lab.check("west", expect_all=True)


@pytest.mark.parametrize("scenario, options, figure", [
    ("steady", {"rate": 500, "duration": "2s"}, "lag"),
    ("burst", {"duration": "2s"}, "highest_lag_seconds"),
    ("resync", {"journals": 2, "content": "mail", "kill_at": 0.3}, "resync"),
    ("latency", {"duration": "1s"}, "added_at_p99"),
    ("outage", {"writes": 20000, "volume_size": "1GiB"}, "drain"),
])
def test_benchmark_checks_its_image_and_cleans_up(tmp_path, monkeypatch, scenario, options, figure):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    report = json.loads(run(BIN / "tidemark-lab", "bench", scenario, json=True, hosts=2,
                            standby_nodes=2, journal_size="1MiB", bandwidth="2MB/s",
                            fragmented="1MiB", **options).stdout)
    assert report[figure]
    assert report.get("replicated", report)["image"]["verdict"] == "passed"
    assert not list(tmp_path.iterdir())


def test_small_standby_stages_a_whole_outage_beside_its_reserve(lab):
    rng = random.Random(4)
    lab.up(**ONE_DATABASE, journal_size="4MiB", disk_size="192MiB", set="storage.save_size=1MiB")
    volume, content = lab.connect("east", VOLUME), bytearray(256 * MIB)
    write_through(volume, content, rng, 0, 24)
    lab.wait_until_replicated()
    lab.isolate_source()  # Or the outage's first cuts could arrive, and grow the volume.
    write_through(volume, content, rng, 0, 130)
    write_through(volume, content, rng, 0, 130)  # With no room to save, the cycles merge into one.
    assert total(lab, "spooled_bytes") < 4 * MIB
    lab.link("up")
    assert_promoted_copy_is(lab, content)


def test_scattered_backlog_and_a_large_trim_outlast_a_power_cut_while_they_drain(lab):
    """The standby's journal is an eighth of the backlog, so that goes through its staging."""
    lab.up(hosts=1, databases=1, standby_nodes=1, disks="ext4", journal_size="4MiB",
           volume_size="64MiB")
    lab.link("down")
    expected = bytearray(64 * MIB)
    volume = lab.connect("east", "db000.data")

    def scatter(seed):
        for piece in random.Random(seed).sample(range(2048), 512):
            offset, content = piece * 32768, os.urandom(32768)
            expected[offset:offset + len(content)] = content
            volume.pwrite(content, offset)
    scatter(1)
    volume.trim(48 * MIB, MIB)
    expected[MIB:49 * MIB] = bytes(48 * MIB)
    scatter(2)
    lab.link("up")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.power_cut("west-0")
    lab.start("west-0")
    lab.wait_for_status("west", promotable=True)
    lab.promote()
    promoted = lab.connect("west", "db000.data")
    assert promoted.pread(32 * MIB, 0) + promoted.pread(32 * MIB, 32 * MIB) == expected
    raw = lab.volume_file("west-0", "mbx000", "db000.data")
    wait_until(lambda: raw.read_bytes() == expected, "staging to drain")
