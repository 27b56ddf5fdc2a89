"""Each shard's second copy in the source site, checked in its volume files."""

import filecmp
import signal
import subprocess
import tomllib

from harness import Lab, wait_until

SHARDS = ["mbx000", "mbx001", "mbx002"]


def start(lab: Lab, copies: int) -> subprocess.Popen[bytes]:
    lab.up(hosts=3, split=True, volume_size="32MiB", journal_size="16MiB",
           set=[f"replication.source_copies={copies}", "failover.move_after=1h"])
    return lab.start_load(rate=500, duration="10min")


def end(lab: Lab, load: subprocess.Popen[bytes]) -> None:
    load.send_signal(signal.SIGINT)
    assert load.wait() == 0, lab.log("load")


def await_current(lab: Lab, site: str, shard: str) -> str:
    """Gives the copy's node."""
    def current() -> str:
        copy = lab.status(site)["local_copies"][shard]
        assert copy["current"], copy
        return copy["node"]
    return wait_until(current, f"the local copy of {shard} to be current")


def await_writes(lab: Lab, node: str, shard: str) -> None:
    file = lab.volume_file(node, shard, volumes_of(lab, shard)[0])
    before = file.read_bytes()
    wait_until(lambda: file.read_bytes() != before, f"writes to reach {file}")


def volumes_of(lab: Lab, shard: str) -> list[str]:
    configured = tomllib.loads(lab.config.read_text())["shards"][shard]
    return [volume["name"] for volume in configured["volumes"]]


def await_equal(lab: Lab, shard: str, one: str, other: str) -> None:
    def equal() -> bool:
        filecmp.clear_cache()
        return all(filecmp.cmp(lab.volume_file(one, shard, volume),
                               lab.volume_file(other, shard, volume), shallow=False)
                   for volume in volumes_of(lab, shard))
    wait_until(equal, f"{shard} to be the same on {one} and {other}")


def test_a_lost_hosts_local_copy_has_every_answered_write(lab: Lab) -> None:
    load = start(lab, 2)
    lab.wait_for_status("east", mirrored_shards=3)
    assert await_current(lab, "east", "mbx000") == "east-1"
    await_writes(lab, "east-1", "mbx000")
    lab.wipe("east-0")
    await_current(lab, "east", "mbx000")
    load.send_signal(signal.SIGINT)
    load.wait()
    wait_until(lambda: "mbx002: has no current local copy" in str(lab.status("east")["exposures"]),
               "the copy that east-0 held to be missed")
    assert "mbx000 on east-1: current" in lab.tidemark("status", site="east", all=True).stdout
    lab.wait_until_replicated()
    await_equal(lab, "mbx000", "east-1", "west-0")

    lab.start("east-0")
    wait_until(lambda: "old or empty" in str(lab.status("east")["problems"]), "east-0 to refuse")
    lab.tidemark("restore", site="east", yes=True)
    lab.check("east", expect_all=True)
    for index, shard in enumerate(SHARDS):
        await_equal(lab, shard, await_current(lab, "east", shard), f"east-{index}")


def test_a_reload_seeds_them_under_load_and_the_next_source_keeps_them(lab: Lab) -> None:
    load = start(lab, 1)
    await_writes(lab, "east-0", "mbx000")
    assert lab.status("east")["local_copies"] == {}
    with_one = lab.config.read_text()
    for mistake, advice in ("3", "write 1 or 2"), ("2\ntarget_copies = 1", "target_copies to 2"):
        lab.config.write_text(with_one.replace("source_copies = 1", f"source_copies = {mistake}"))
        assert advice in lab.tidemark("reload", site="east", check=False).stderr
    lab.config.write_text(with_one.replace("source_copies = 1", "source_copies = 2"))
    said = lab.tidemark("reload", site="east")
    assert "make local copies in east, which may take 453 MB" in said.stdout + said.stderr
    for shard in SHARDS:
        await_writes(lab, await_current(lab, "east", shard), shard)
    end(lab, load)
    lab.wait_until_replicated()
    for index, shard in enumerate(SHARDS):
        await_equal(lab, shard, await_current(lab, "east", shard), f"east-{index}")

    lab.tidemark("switchover", site="west", yes=True)
    lab.check("west", expect_all=True)
    volume = volumes_of(lab, "mbx000")[0]
    lab.connect("west", volume).pwrite(b"w" * 4096, 0)
    file = lab.volume_file(await_current(lab, "west", "mbx000"), "mbx000", volume)
    wait_until(lambda: file.read_bytes().startswith(b"w" * 4096), "west's copy to take a write")
    lab.config.write_text(with_one)
    lab.tidemark("reload", site="west", yes=True)
    assert lab.status("west")["local_copies"] == {}
