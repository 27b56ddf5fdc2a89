"""What holds the rebuild of a copy back, and that one node owns a shard whose home has moved."""

import json
import os
import tomllib
from contextlib import suppress
from typing import Any

import nbd

from harness import Lab, wait_until
from hosts.test_move import refusal
from steps import BLOCK, await_volume, edit, small_lab

PATIENCE = 180


def await_obstacle(lab: Lab, site: str, words: str) -> None:
    wait_until(lambda: words in lab.tidemark("status", site=site, local=True).stdout, words)


def rebuilds_in_the_log(lab: Lab) -> list[dict[str, Any]]:
    entries = json.loads(lab.tidemark("log", site="west", json=True).stdout)
    return [one for one in entries if one["command"].startswith("rebuild ")]


def test_a_planned_stop_and_a_drained_node_hold_a_rebuild_back(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=3, set="failover.rebuild_after=3s")
    lab.connect("east", "db000.log").pwrite(mail := os.urandom(BLOCK), 0)
    lab.tidemark("drain", "west-2", site="west", yes=True)
    assert lab.status("west")["drained_nodes"] == ["west-2"]
    assert "west-2 is drained" in refusal(lab, "db000", site="west", to="west-2", yes=True)
    lab.stop("west-1")
    await_obstacle(lab, "west", "not the copies of mbx000 on west-1, as it was stopped on purpose")

    def is_missed_after_a_crash() -> bool:
        lab.start("west-1")
        lab.wait_until_on_every_copy()
        lab.kill("west-1")
        [absence] = wait_until(lambda: [one for one in lab.status("west")["to_rebuild"]
                                        if one["waits_for"]], "the leader's word")
        return "no other node" in absence["waits_for"]
    wait_until(is_missed_after_a_crash, "its start to end the planned stop", PATIENCE)
    lab.tidemark("drain", "west-2", site="west", undo=True)
    wait_until(lambda: [one["outcome"] for one in rebuilds_in_the_log(lab)][-1:] == ["done"],
               "the rebuild", PATIENCE)
    lab.start("west-1")
    wait_until(lambda: not list(lab.dir.glob("data/west-1/shards/mbx000")), "the deletion")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.promote()
    assert await_volume(lab, "west", "db000.log").pread(BLOCK, 0) == mail


def test_one_node_takes_writes_though_the_old_home_missed_a_reload(lab: Lab) -> None:
    def confirmed_on(node: str) -> list[bytes]:
        entry = tomllib.loads(lab.config.read_text())["nodes"][node]
        socket = entry.get("nbd_socket", str(lab.dir / "data" / node / "nbd.sock"))
        confirmed, names = [], {"db001.data"}
        with suppress(nbd.Error):
            listing = nbd.NBD()
            listing.set_opt_mode(True)
            listing.connect_unix(socket)
            listing.opt_list(lambda name, _: names.add(name))
        for name in names:
            with suppress(nbd.Error):
                if name.startswith("db001.data"):
                    client = nbd.NBD()
                    client.set_export_name(name)
                    client.connect_unix(socket)
                    client.pwrite(mail := os.urandom(BLOCK), 0, nbd.CMD_FLAG_FUA)
                    confirmed.append(mail)
        return confirmed

    small_lab(lab)
    lab.wait_until_on_every_copy()
    edit(lab, 'east = "east-1", west = "west-1"', 'east = "east-1", west = "west-0"')
    lab.isolate("west-1")
    wait_until(lambda: lab.tidemark("reload", site="east", yes=True), "the reload")
    lab.wait_until_replicated()
    lab.kill("east")
    lab.reconnect("west-1")
    wait_until(lab.promote, "the promotion")
    confirmed: dict[str, list[bytes]] = {"west-0": [], "west-1": []}

    def any_has_confirmed() -> bool:
        for node, mails in confirmed.items():
            mails += confirmed_on(node)
        return any(confirmed.values())
    wait_until(any_has_confirmed, "a node to take a write")
    lab.wait_for_status("west", serving=True)
    any_has_confirmed()
    [mails] = filter(None, confirmed.values())
    assert await_volume(lab, "west", "db001.data").pread(BLOCK, 0) == mails[-1]
