"""Open bugs of rollbacks."""

from deployment import Deployment
from drills import write_and_replicate
from expected import promise, shows
from harness import Lab, wait_until
from steps import BLOCK, MAIL, small_lab
from upgrade.test_rollback_upgrade import RELEASED, upgrade


@shows("K17: a rollback keeps another database's write that depended on one that it undoes.")
def test_a_rollback_keeps_the_order_across_databases(lab: Lab) -> None:
    small_lab(lab, hosts=2)
    lab.tidemark("snapshot", "create", "good", site="west")
    volumes = "db000.data", "db001.data"
    for volume in volumes:
        write_and_replicate(lab, MAIL, volume=volume)
    lab.tidemark("rollback", "db000", site="east", to="good", yes=True)
    first, second = (lab.connect("east", volume).pread(BLOCK, 0) == MAIL for volume in volumes)
    with promise():
        assert first or not second


@shows("N138: after a switchover, `rollback` is refused past a volume that 0.2.0 added.")
def test_a_volume_that_an_earlier_release_added_bars_no_rollback(group: Deployment) -> None:
    group.program = group.command_program = RELEASED
    group.init(log_size="1MiB", data_size="1MiB")
    group.start()
    wait_until(lambda: group.tidemark("snapshot", "create", "good", site="west"), "a snapshot")
    with group.config.open("a") as config:
        config.write('\n[[shards.shard-0.volumes]]\nname = "db000.x"\nsize = "1MiB"\n')
    wait_until(lambda: group.tidemark("reload", site="east"), "the reload")
    upgrade(group)
    wait_until(lambda: group.tidemark("switchover", site="west", yes=True), "the switchover")
    group.wait_until_replicated("east")

    def verdict() -> str:
        done = group.tidemark("rollback", "db000", site="west", to="good", yes=True, check=False)
        assert done.returncode == 0 or "lacks volume db000.x" in done.stderr, done
        return "refused" if done.returncode else "done"
    outcome = wait_until(verdict, "a verdict")
    with promise():
        assert outcome == "done"
