"""A node that has lost one volume's file fills it again, also after a host was added."""

import shutil

from deployment import Deployment
from harness import BIN, run, wait_until
from steps import await_volume


def add_a_source_host(group: Deployment) -> None:
    """As docs/changing-the-group.md says."""
    host = group.hosts["east"][0].rpartition(".")[0] + ".13"
    group.hosts["east"].append(host)
    with group.config.open("a") as config:
        config.write(f'\n[nodes.east-3]\naddress = "{host}:7400"\nsite = "east"\n'
                     f'data_dir = "{group.scratch}/data/east-3"\n'
                     '[shards.shard-3]\ndata_size = "4MiB"\nlog_size = "4MiB"\n'
                     'databases = ["db003"]\nhome = { east = "east-3", west = "west-0" }\n')
    group.tidemark("reload", site="east", yes=True)
    shutil.copy(group.config, group.dir / "cluster.toml")
    run(BIN / "tidemark", "certs", "renew", dir=group.dir)
    shutil.copytree(group.dir / "hosts" / host, group.scratch / host)
    group.start_node("east-3")


def test_a_lost_file_is_filled_again(group: Deployment) -> None:
    group.init(log_size="4MiB", data_size="4MiB", source_copies=1)
    group.start()
    add_a_source_host(group)
    await_volume(group, "east", "db001.data").pwrite(b"mail", 0)
    group.wait_until_replicated()
    wait_until(lambda: group.tidemark("status", "--check", site="west"), "all to be well", 60)
    group.processes["east-1"].terminate()
    group.processes["east-1"].wait()
    (group.scratch / "data/east-1/shards/shard-1/volumes/db001.data").unlink()
    group.start_node("east-1")
    wait_until(lambda: group.tidemark("status", "--check", site="west"), "it to be filled", 60)
    assert await_volume(group, "east", "db001.data").pread(4, 0) == b"mail"
