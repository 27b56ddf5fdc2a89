"""Release 0.2.0 noted neither when it removed a volume, nor from which database."""

import json

import pytest

from deployment import Deployment
from drills import next_point
from harness import wait_until
from upgrade.test_rollback_upgrade import RELEASED, SIZE, upgrade

INDEX = 'name = "index"\ndatabase = "db000"\nsize = "1MiB"\n'
SHARD = '[shards.former]\nhome = { east = "east-0", west = "west-0" }\n'


@pytest.mark.parametrize("tables", [f"[[shards.shard-0.volumes]]\n{INDEX}",
                                    f"{SHARD}[[shards.former.volumes]]\n{INDEX}"],
                         ids=["volume", "shard"])
def test_only_a_point_from_before_lacks_the_volume(group: Deployment, tables: str) -> None:
    group.program = group.command_program = RELEASED
    group.init(log_size=SIZE, data_size=SIZE)
    group.add_setting("history", 'window = "5min"\ninterval = "1s"')
    for config in group.dir.rglob("cluster.toml"):
        config.write_text(config.read_text() + tables)
    group.start()
    before = next_point(group)
    group.config.write_text(group.config.read_text().replace(tables, ""))
    group.tidemark("reload", site="east", yes=True)
    upgrade(group)
    wait_until(lambda: group.status("east")["serving"], "the east to serve")
    group.wait_until_replicated()
    group.tidemark("rollback", "db000", site="east", at=next_point(group), yes=True)

    refused = group.tidemark("rollback", "db000", site="east", at=before, yes=True, check=False)
    assert refused.returncode == 1 and "--without-volume index" in refused.stderr
    drill = group.tidemark("drill", "start", site="west", at=before, json=True)
    assert json.loads(drill.stdout)["removed_volumes"] == ["index"]
    group.tidemark("rollback", "db000", site="east", at=before, without_volume="index", yes=True)
