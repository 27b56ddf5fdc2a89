"""Changing the group under load: detaching a host, and adding, growing and removing volumes."""

import json
import os
import re
import signal
import time

import nbd
import pytest

from harness import BIN, Lab, run, wait_until
from harness.programs import words

MIB = 1 << 20


def start_load(lab: Lab):
    load = lab.start_load(rate=2000, duration="10min", watch_lag="west", json=True)
    time.sleep(1)
    return load


def end_load(lab: Lab, load) -> dict:
    load.send_signal(signal.SIGINT)
    assert load.wait() == 0, lab.log("load")
    return json.loads(lab.log("load").splitlines()[-1])


def wait_until_protected(lab: Lab) -> None:
    def protected() -> bool:
        problems = lab.status("west")["problems"]
        assert not any("not protected" in problem for problem in problems), problems
        return True
    wait_until(protected, "every volume to be protected")
    lab.wait_until_replicated()


def fail_over(lab: Lab) -> str:
    lab.kill("east")
    return lab.promote("west").stdout


def test_detach_lets_the_others_go_on_and_withholds_whole_databases(lab):
    lab.up(hosts=4, databases=4, split=True, set="replication.mirrors=off")
    lab.connect("east", "db001.log").pwrite(b"old", 0, nbd.CMD_FLAG_FUA)
    lab.wait_until_replicated()
    lab.kill("east-1")
    lab.connect("east", "db003.log").pwrite(b"new", 0, nbd.CMD_FLAG_FUA)

    asked = lab.tidemark("detach", site="east", check=False)
    assert asked.returncode == 1 and "out of the group: db000, db001." in asked.stdout
    assert lab.tidemark("detach", "east-1", site="east", check=False).stdout == asked.stdout
    assert "is not away" in lab.tidemark("detach", "db002", site="east", check=False).stderr
    lab.tidemark("detach", site="east", yes=True)
    lab.wait_until_replicated()
    assert any("db000.log" in line and "not protected" in line
               for line in lab.status("west")["problems"])

    assert "withheld: db000.data, db000.log, db001.data, db001.log" in fail_over(lab)
    assert lab.connect("west", "db003.log").pread(3, 0) == b"new"
    assert "db001.log" not in lab.exports("west")
    stale = lab.connect("west", "db001.log@stale")
    assert stale.is_read_only() and stale.pread(3, 0) == b"old"
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(lab.exports("west")["db000.log@stale"].replace("@stale", ""))
    lab.tidemark("attach", "db001", site="west", yes=True)
    lab.connect("west", "db001.log").pwrite(b"now", 0)


def test_a_detached_host_joins_again_under_load(lab):
    lab.up(hosts=4, split=True, set="replication.mirrors=off")
    load = start_load(lab)
    lab.kill("east-1")
    lab.tidemark("detach", site="east", yes=True)
    lab.wait_until_replicated()
    lab.start("east-1")
    wait_until_protected(lab)
    time.sleep(1)
    end_load(lab, load)
    lab.wait_until_replicated()
    fail_over(lab)
    lab.check("west", expect_all=True)


def test_volumes_are_added_grown_and_removed_under_load(lab):
    lab.up(hosts=3, split=True)
    load = start_load(lab)
    original = lab.config.read_text()

    def configure(**volumes: str) -> None:
        lab.config.write_text(original + "".join(
            f'\n[[shards.mbx000.volumes]]\nname = "{name}"\n{keys}\n'
            for name, keys in volumes.items()))

    content = os.urandom(24 * MIB)
    (lab.dir / "full.raw").write_bytes(content)
    full = 'paths = { east-0 = "full.raw" }\nsize = '
    spare = 'size = "8 MiB"'
    configure(full=full + '"32 MiB"', spare=spare)
    lab.tidemark("reload", site="east")
    wait_until_protected(lab)

    configure(full=full + '"64 MiB"', spare=spare)
    lab.tidemark("reload", site="east")
    lab.connect("east", "full").pwrite(b"end", 63 * MIB, nbd.CMD_FLAG_FUA)

    configure(full=full + '"64 MiB"')
    assert "add --yes" in lab.tidemark("reload", site="east", check=False).stderr
    lab.tidemark("reload", site="east", yes=True)
    assert list(lab.dir.glob("data/east-0/shards/*/volumes/spare"))

    assert end_load(lab, load)["errors"] == 0
    wait_until_protected(lab)
    fail_over(lab)
    promoted = lab.connect("west", "full")
    assert promoted.pread(len(content), 0) == content and promoted.pread(3, 63 * MIB) == b"end"
    lab.config.write_text(original)
    lab.check("west", expect_all=True)


@pytest.mark.parametrize("with_its_folder", [False, True])
def test_a_volume_is_moved_out_of_the_data_folder_as_the_manual_says(lab, with_its_folder):
    lab.up()
    mail, entry = os.urandom(MIB), 'name = "db000.data"\n'
    lab.connect("east", "db000.data").pwrite(mail, 0)
    lab.wait_until_replicated()
    lab.link("down")
    lab.stop("east-0")
    old_path = lab.volume_file("east-0", "mbx000", "db000.data")
    old_path.rename(lab.dir / "moved.raw")
    if with_its_folder:
        old_path.parent.rename(lab.dir / "others")
    lab.config.write_text(lab.config.read_text().replace(
        entry, entry + 'paths = { east-0 = "moved.raw" }\n'))
    lab.tidemark("reload", site="east")
    lab.start("east-0")
    lab.wait_for_status("east", serving=True)
    assert not old_path.exists()
    assert lab.connect("east", "db000.data").pread(MIB, 0) == mail


def test_a_host_is_removed_and_added_again(lab):
    lab.up(hosts=3, standby_nodes=3)
    original = lab.config.read_text()
    lab.stop("east-2", "west-2")
    tables = re.split(r"(?m)^(?=\[)", original)
    lab.config.write_text("".join(table for table in tables
                                  if not re.search("east-2|west-2|mbx002", table)))
    staying = lab.scratch / "exports"
    staying.write_text("".join(f"{name} {uri}\n" for name, uri in lab.exports("east").items()
                               if "east-2" not in uri))
    load = lab.spawn("load", *words(BIN / "tidemark-lab", "load", exports=staying, rate=2000,
                                    record=lab.record, duration="10min", json=True))
    time.sleep(1)
    lab.tidemark("reload", site="east", yes=True)
    lab.wait_for_status("west", state="streaming", problems=[])

    lab.config.write_text(original)
    lab.tidemark("reload", site="east", yes=True)
    lab.wait_until_replicated()
    lab.start("west-2", "east-2")
    wait_until(lambda: (uri := lab.exports("east").get("db002.log")) and run("nbdinfo", uri),
               "the new volume")
    lab.connect("east", "db002.log").pwrite(b"back", 0, nbd.CMD_FLAG_FUA)
    assert end_load(lab, load)["errors"] == 0
    wait_until_protected(lab)
    fail_over(lab)
    assert lab.connect("west", "db002.log").pread(4, 0) == b"back"
    lab.check("west", expect_all=True)


def test_a_volume_under_a_removed_ones_name_is_blank(lab):
    lab.up()
    without = lab.config.read_text()
    for mail in b"first owner", b"second owner":
        lab.config.write_text(without + '[[shards.mbx000.volumes]]\nname = "box"\nsize = "1MiB"\n')
        lab.tidemark("reload", site="east")
        box = lab.connect("east", "box")
        assert box.pread(MIB, 0) == bytes(MIB)
        box.pwrite(mail, 0)
        box.shutdown()
        lab.config.write_text(without)
        lab.tidemark("reload", site="east", yes=True)
    assert len(list(lab.dir.glob("data/*/shards/mbx000/removed/box.1"))) == 3
