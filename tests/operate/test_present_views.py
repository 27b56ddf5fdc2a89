"""`status` and `exports` speak of the group as it is now."""

import json

from harness import BIN, Lab, wait_until

BOX = '\n[[shards.mbx000.volumes]]\nname = "box"\nsize = "4MiB"\n'


def test_a_watch_follows_the_config(lab: Lab) -> None:
    lab.up(volume_size="4MiB")
    usual = lab.config.read_text()
    lab.spawn("watch", BIN / "tidemark", "status", "--config", lab.config, "--site", "west",
              "--watch", "--json", "--interval", "100ms")

    def wait_for_unprotected(volumes: list[str]) -> None:
        def says_so() -> bool:
            lines = [line for line in lab.log("watch").split("\n")[:-1] if line.startswith("{")]
            last = json.loads(lines[-1]) if lines else {}
            return last.get("promotable", False) and last["unprotected_volumes"] == volumes
        wait_until(says_so, f"the watch to say that just {volumes} are unprotected")

    wait_for_unprotected([])
    lab.config.write_text(usual + f"""
[nodes.east-9]
site = "east"
address = "{lab.members()["east-0"]["address"]}:7411"
data_dir = "{lab.scratch}/east-9"

[shards.extra]
home = {{ east = "east-9", west = "west-0" }}
volumes = [{{ name = "box", size = "4MiB" }}]
""")
    lab.tidemark("reload", site="east")
    wait_for_unprotected(["box"])
    lab.config.write_text(usual)
    lab.tidemark("reload", site="east", yes=True)
    wait_for_unprotected([])


def test_a_volume_that_the_promoted_cut_lacks_is_not_said_to_be_served(lab: Lab) -> None:
    lab.up(volume_size="4MiB")
    lab.isolate_source()
    lab.config.write_text(lab.config.read_text() + BOX)
    lab.tidemark("reload", site="east")
    lab.kill("east")
    lab.promote()
    lab.wait_for_status("west", unserved_databases=["box"])
    assert "box" not in lab.exports("west")


def test_exports_guesses_no_name_for_a_stopped_shard(lab: Lab) -> None:
    lab.up(volume_size="4MiB")
    lab.kill("east")
    lab.promote()
    true = lab.tidemark("exports", site="west").stdout.splitlines()
    lab.wipe("west-1")
    lab.start("west-1")
    wait_until(lambda: "old or empty" in str(lab.status("west")["problems"]), "it to stop")
    said = lab.tidemark("exports", site="west", check=False)
    assert said.returncode == 1
    assert said.stdout.splitlines() == [line for line in true if "west-0" in line]
