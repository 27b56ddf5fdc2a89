"""A small group's disks and etcd keys, as an earlier release left them when it was killed.

Every later build must open each file in stored/. So never replace one that was released, and
never change what `content` gives. When a format changes, add a file. From this folder:

    /usr/bin/python3 stored_data.py stored/version-N.tar.xz
"""

import base64
import json
import sys
from contextlib import closing
from functools import partial
from pathlib import Path

from deployment import Deployment
from harness import run, wait_until

VOLUMES = [f"db00{number}.{kind}" for number in range(3) for kind in ("log", "data")]
SIZE = 2 << 20
BLOCK = 64 << 10
# The rounds of writes, by how far each got.
COMMITTED, STAGED, UNSENT = 1, 2, 3


def writes(volume: str, round_: int) -> list[tuple[int, bytes]]:
    """Those of the first data volume overflow a journal. The last two are ragged, and zeroes."""
    if volume.startswith("db002") and round_ > COMMITTED:
        return []  # Its host is dead, so no cut completes.
    blocks = range(round_, 24 + round_) if volume == "db000.data" else [round_, 8]
    return [(block * BLOCK, f"{volume} {round_} {block};".rjust(32).encode() * (BLOCK // 32))
            for block in blocks] + [(1000 * round_, b"mail"), (8 * BLOCK + round_, bytes(5000))]


def content(volume: str, last_round: int) -> bytearray:
    image = bytearray(SIZE)
    for round_ in range(1, last_round + 1):
        for offset, data in writes(volume, round_):
            image[offset:offset + len(data)] = data
    return image


def describe(group: Deployment) -> None:
    group.init(log_size=SIZE, data_size=SIZE, journal_size="1MiB")
    group.add_setting("replication", 'mirrors = "off"')
    group.copy_bundles_out()


def unpack(archive: Path, group: Deployment, *sites: str) -> None:
    """Puts the disks in place, and starts these sites' etcd with its keys. No node runs yet."""
    describe(group)
    run("tar", "--extract", "--no-same-owner", file=archive, directory=group.scratch)
    for site in sites:
        for index in range(3):
            group.start_etcd(f"{site}-{index}")
        for entry in json.loads((group.scratch / f"{site}-keys.json").read_text())["kvs"]:
            key, value = (base64.b64decode(entry[part]) for part in ("key", "value"))
            wait_until(partial(group.etcdctl, site, "put", key.decode(), value=value), "etcd")


def make(archive: Path, group: Deployment) -> None:
    def write(round_: int) -> None:
        for volume in (volume for volume in VOLUMES if writes(volume, round_)):
            handle = group.connect("east", volume)
            for offset, data in writes(volume, round_):
                handle.pwrite(data, offset) if any(data) else handle.zero(len(data), offset)
            handle.flush()

    def save_keys(site: str) -> None:
        keys = group.etcdctl(site, "get", "--prefix", "/tidemark/", "--write-out=json")
        (group.scratch / f"{site}-keys.json").write_bytes(keys)

    describe(group)
    group.start()
    write(COMMITTED)
    group.wait_until_replicated()
    group.processes["east-2"].kill()
    write(STAGED)
    wait_until(lambda: any(int(shard["staged_bytes"]) for shard in group.shards("west")),
               "staging")
    save_keys("west")
    group.kill("west")
    write(UNSENT)
    assert any(shard["is_by_reference"] for shard in group.shards("east"))
    save_keys("east")
    group.kill("east")
    run("tar", "--create", "--sparse", "--xz", "--sort=name", "--exclude=*-etcd-*",
        "--exclude=nbd.sock", f"--file={archive.resolve()}", f"--directory={group.scratch}",
        "data", "east-keys.json", "west-keys.json")


if __name__ == "__main__":
    with closing(Deployment()) as deployment:
        make(Path(sys.argv[1]), deployment)
