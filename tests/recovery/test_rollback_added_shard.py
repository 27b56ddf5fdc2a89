"""A rollback of a shard that was added while its site was the source."""

import json

from deployment import Deployment
from harness import wait_until
from steps import BLOCK, MAIL, MIB


def test_a_second_copy_that_was_never_made_bars_no_rollback_to_a_cut(group: Deployment) -> None:
    group.init(log_size=8 * MIB, data_size=8 * MIB, source_copies=1, history="1h")
    group.add_setting("history", 'interval = "1s"')
    group.start()
    group.tidemark("switchover", site="west", yes=True)
    group.wait_until_replicated("east")
    group.config.write_text(group.config.read_text() + (
        '\n[shards.shard-3]\ndatabases = ["db003"]\ndata_size = "8MiB"\nlog_size = "8MiB"\n'
        'home = { east = "east-2", west = "west-2" }\n'))
    group.tidemark("reload", site="west")
    wait_until(lambda: group.status("west")["health"] == "OK", "the shard to be protected")
    protected_at = group.status("east")["committed_cut"]

    def later_cuts() -> list[int]:
        said = json.loads(group.tidemark("drill", "status", site="east", json=True).stdout)
        return [point["cut"] for point in said["points"] if point["cut"] > protected_at]
    cut = wait_until(later_cuts, "a point")[0]
    volume = group.connect("west", "db003.data")
    volume.pwrite(MAIL, 0)
    volume.shutdown()
    group.tidemark("rollback", "db003", site="west", at=cut, yes=True)
    assert group.connect("west", "db003.data").pread(BLOCK, 0) == bytes(BLOCK)
