"""Every shard follows a reload, whatever role the last change of roles has left it in."""

from drills import next_point
from harness import Lab, wait_until


def reload(lab: Lab, site: str, text: str) -> None:
    lab.config.write_text(text)
    lab.tidemark("reload", site=site, yes=True)


def test_a_shard_that_is_added_again_after_a_switchover_serves_blank(lab: Lab) -> None:
    lab.up(volume_size="4MiB")
    usual = lab.config.read_text()
    extra = usual + """
[shards.extra]
home = { east = "east-0", west = "west-0" }
volumes = [{ name = "box", size = "4MiB" }]
"""
    reload(lab, "east", extra)
    lab.connect("east", "box").pwrite(b"mail", 0)
    wait_until(lambda: not lab.status("west")["problems"], "it to be protected")
    lab.wait_until_replicated()
    reload(lab, "east", usual)
    lab.tidemark("switchover", site="west", yes=True)
    reload(lab, "west", extra)
    assert lab.connect("west", "box").pread(4, 0) == bytes(4)


def test_a_fenced_site_is_salvaged_after_a_volume_was_added(lab: Lab) -> None:
    lab.up(hosts=1, volume_size="4MiB", set=["history.window=4min", "history.interval=500ms"])
    before = next_point(lab)
    lab.connect("east", "db000.log").pwrite(b"mail", 0)
    lab.promote(at=before)
    lab.wait_for_status("east", state="fenced")
    reload(lab, "west", lab.config.read_text()
           + '\n[[shards.mbx000.volumes]]\nname = "box"\nsize = "4MiB"\n')
    lab.tidemark("salvage", site="east", out=lab.scratch)
    assert (lab.scratch / "east-epoch-1/mbx000/db000.log.changes").read_bytes()[:4] == b"mail"
