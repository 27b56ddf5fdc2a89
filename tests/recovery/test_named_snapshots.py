"""Named snapshots at the standby, as other people's NBD clients read them."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from drills import connect, start_drill, wait_for_load, write_and_replicate
from harness import BIN, Lab, run, wait_until

SIZE = 8 << 20


def exports_of(lab: Lab, name: str) -> dict[str, str]:
    lines = lab.tidemark("snapshot", "exports", name, site="west").stdout.splitlines()
    return dict(line.split(" ", 1) for line in lines)


def copy_of(lab: Lab, name: str) -> bytes:
    path = lab.scratch / "copy.raw"
    run("qemu-img", "convert", "-f", "raw", "-O", "raw", exports_of(lab, name)["db000.data"], path)
    return path.read_bytes()


def test_snapshots_outlast_a_restart_a_lost_copy_and_a_promotion(lab: Lab) -> None:
    lab.up(volume_size=SIZE)
    images = {name: os.urandom(SIZE // 2) for name in ("mon", "tue", "wed")}
    for name, content in images.items():
        write_and_replicate(lab, content)
        lab.wait_until_on_every_copy()
        lab.tidemark("snapshot", "create", name, site="west", keep="30d")
    lab.connect("east", "db000.data").trim(SIZE, 0)
    lab.wait_until_on_every_copy()
    tuesday = exports_of(lab, "tue")["db000.data"]
    [export] = json.loads(run("nbdinfo", "--json", tuesday).stdout)["exports"]
    assert export["is_read_only"] and export["export-size"] == SIZE

    clone = connect(start_drill(lab, snapshot="mon")["db000.data"])
    clone.pwrite(b"mail", 0)
    assert clone.pread(512, 0) == b"mail" + images["mon"][4:512]
    reader = connect(tuesday)
    lab.tidemark("snapshot", "delete", "tue", site="west")
    with pytest.raises(nbd.Error):
        reader.pread(512, 0)
    assert "it was deleted" in run("qemu-img", "info", tuesday, check=False).stderr

    lab.kill("west-0")
    lab.kill("west-1")
    lab.start("west-1")
    assert wait_until(lambda: copy_of(lab, "mon"), "west-1") == images["mon"].ljust(SIZE, b"\0")
    lab.start("west-0")
    lab.wait_until_on_every_copy()
    lab.promote()
    lab.connect("west", "db000.data").pwrite(os.urandom(SIZE), 0)
    listed = json.loads(lab.tidemark("snapshot", "list", site="west", json=True).stdout)
    assert [one["name"] for one in listed] == ["mon", "wed"]
    for one in listed:
        assert one["expires"] > one["created"]
        assert copy_of(lab, one["name"]) == images[one["name"]].ljust(SIZE, b"\0")


def test_replication_waits_for_a_snapshot_on_a_full_disk_and_a_promotion_does_not(lab: Lab) -> None:
    def overwrite(site: str) -> bytes:
        volume, content = lab.connect(site, "db000.data"), os.urandom(SIZE)
        for offset in range(0, 16 * SIZE, SIZE):
            volume.pwrite(content, offset)
        return content * 16
    lab.up(hosts=1, databases=1, volume_size=16 * SIZE, journal_size="8MiB", disk_size="270MiB",
           rtt="2ms")
    mail = overwrite("east")
    lab.wait_until_replicated()
    lab.wait_until_on_every_copy()
    lab.tidemark("snapshot", "create", "kept", site="west")
    overwrite("east")
    wait_until(lambda: "as snapshots do not give way: add space, or delete snapshot kept"
               in str(lab.status("west")["problems"]), "replication to wait")
    lab.promote()
    # A copy cuts its readers off as it takes its new role, and `promote` awaits only the owner.
    is_kept = wait_until(lambda: copy_of(lab, "kept"), "the snapshot to be read") == mail
    assert is_kept  # pytest would take minutes to show where they differ.
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(overwrite, "west")
        wait_until(lambda: "writes wait for disk space, as snapshots do not give way: add space, "
                   "or delete snapshot kept" in str(lab.status("west")["problems"]),
                   "writes to wait")
        is_kept = copy_of(lab, "kept") == mail
        lab.tidemark("snapshot", "delete", "kept", site="west")
        later = writing.result()
    assert is_kept
    assert lab.connect("west", "db000.data").pread(SIZE, 15 * SIZE) == later[:SIZE]


def test_one_made_under_load_is_consistent_and_bad_orders_say_why(lab: Lab) -> None:
    lab.up(hosts=4, split=True)
    load = lab.start_load(rate=2000, duration="5s", zeroing=0.05)
    wait_for_load(lab)
    lab.tidemark("snapshot", "create", "all", site="west")
    lab.tidemark("snapshot", "create", "--database", "db001", "one", site="west")
    assert load.wait() == 0
    listing = lab.scratch / "exports"
    listing.write_text(lab.tidemark("snapshot", "exports", "all", site="west").stdout)
    run(BIN / "tidemark-lab", "check", exports=listing, record=lab.record)
    assert exports_of(lab, "one").keys() == {"db001.log", "db001.data"}

    for order, reason in [("create one", "already exists"), ("create a/b", "name"),
                          ("create new --database db9", "no database"),
                          ("create new --keep 0s", "--keep"), ("create new --keep soon", "--keep"),
                          ("create new --at 2020-01-01T00:00:00Z", "history.window"),
                          ("exports one --database db000", "lacks database"),
                          ("exports new", "no snapshot"), ("delete new", "no snapshot")]:
        refused = lab.tidemark("snapshot", *order.split(), site="west", check=False)
        assert refused.returncode == 1 and reason in refused.stderr, order
