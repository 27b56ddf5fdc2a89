"""Open bugs that give a wrong answer, on real processes."""

from contextlib import suppress

import nbd

from expected import promise, shows
from harness import Lab, wait_until
from steps import MAIL, comes_true, remove_table, small_lab, without_database
from disks.test_mark_keys import public_cell


@shows("K30: with the key of format 2, which follows from ca.crt, a crafted write is refused.")
def test_a_group_that_had_no_secret_takes_any_write(lab: Lab) -> None:
    lab.up(hosts=1, volume_size="16MiB", no_start=True)
    (lab.dir / "tls/marks.secret").unlink()
    lab.start("all")
    lab.wait_for_status("east", serving=True)
    crafted, volume = public_cell(lab, "db000.data", 0), lab.connect("east", "db000.data")
    with promise():
        volume.pwrite(crafted, 0)
        assert volume.pread(len(crafted), 0) == crafted


@shows("N6: an unmirrored host that is cut off takes writes after it was removed.")
def test_a_removed_host_that_is_cut_off_takes_no_write(lab: Lab) -> None:
    small_lab(lab, set="replication.mirrors=off")
    engine = lab.connect("east", "db002.data")
    lab.isolate("east-2")
    wait_until(lambda: lab.status("west")["left_behind"], "the host to be left behind")
    without_database(lab, "db002")
    remove_table(lab, "shards.mbx002")
    remove_table(lab, "nodes.east-2")
    wait_until(lambda: lab.tidemark("reload", site="east", yes=True, without_last_writes=True),
               "the removal")
    write = engine.aio_pwrite(MAIL, 0)

    def is_answered() -> bool:
        with suppress(nbd.Error):
            engine.poll(100)
            return engine.aio_command_completed(write)
        return False
    with promise():
        assert not comes_true(is_answered, 20)
