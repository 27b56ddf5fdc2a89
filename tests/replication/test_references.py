"""A page that repeats its log record crosses the link as a reference, and is never wrong for it."""

import json
import random
import struct
import subprocess

from harness import BIN, run, wait_until

RECORD, PAGE = 30_000, 32 << 10
RECORDS = [random.Random(seed).randbytes(RECORD) for seed in range(900)]
LOG, DATA = 0, 1


def engine(in_log, to_checkpoint):
    """Each record goes to a log that is recycled, and a checkpoint later to a page."""
    for number, record in enumerate(RECORDS):
        yield LOG, number % in_log * RECORD, record
        if (page := number - to_checkpoint) >= 0:
            yield DATA, page * PAGE, b"page header" + RECORDS[page]


def test_a_replayed_trace_crosses_once_and_arrives_whole(tmp_path):
    changes = [struct.pack("<BBxxIQ", 0, volume, len(data), offset) + data
               for volume, offset, data in engine(in_log=100, to_checkpoint=50)]
    changes.insert(200, struct.pack("<BBxxIQ", 2, 0, 0, 0))
    trace = tmp_path / "trace"
    subprocess.run(["zstd", "-qo", trace], input=b"".join(changes), check=True)

    def bench(scenario, **options):
        return json.loads(run(BIN / "tidemark-lab", "bench", scenario, trace, json=True,
                              **options).stdout)
    offline = bench("codec")
    assert offline["zstd_alone"]["sent_of_written_share"] > 0.99
    assert offline["default"]["sent_of_written_share"] < 0.52
    replayed = bench("replay", rate="30MB/s")
    assert replayed["image"]["verified_bytes"] > 850 * RECORD


def test_pages_refer_into_the_standbys_log_and_rot_there_is_not_copied(lab):
    lab.up(hosts=1, databases=1, standby_nodes=1, volume_size="64MiB",
           set=["storage.journal_size=4MiB"])
    log, data = lab.connect("east", "db000.log"), lab.connect("east", "db000.data")
    rng = random.Random(1)
    log_file = lab.volume_file("west-0", "mbx000", "db000.log")
    pages: dict[int, bytes] = {}

    def shard_on(node):
        status = lab.tidemark("status", site=node[:4], json=True, details=True, local=True)
        return json.loads(status.stdout)["nodes"][node]["shards"][0]

    def write_log():
        """Until the first records are nowhere at the standby but in the log's file."""
        records = [rng.randbytes(RECORD) for _ in range(300)]
        content = b"".join(records)
        log.pwrite(content, 0)
        wait_until(lambda: log_file.read_bytes().startswith(content)
                   and int(shard_on("west-0")["staged_bytes"]) == 0, "the log to be applied")
        return records[:40]

    def bytes_sent_for_pages(records):
        before = int(shard_on("east-0")["wire_bytes"])
        for record in records:
            data.pwrite(record, len(pages) * PAGE)
            pages[len(pages) * PAGE] = record
        lab.wait_until_replicated()
        return int(shard_on("east-0")["wire_bytes"]) - before

    def is_refused_over_rot():
        record = write_log()[0]
        with open(log_file, "r+b") as file:
            file.seek(777)
            file.write(bytes([record[777] ^ 4]))
        bytes_sent_for_pages([record])
        return "must be sent again in full" in lab.log("west-0")

    # The source must first see a repeat, and refers to no file while the standby is slow to read.
    wait_until(lambda: bytes_sent_for_pages(write_log()) < 4 * RECORD, "pages to cost little")
    wait_until(is_refused_over_rot, "a reference to the rotten block")
    lab.kill("east")
    lab.promote()
    promoted = lab.connect("west", "db000.data")
    for offset, record in pages.items():
        assert promoted.pread(RECORD, offset) == record
