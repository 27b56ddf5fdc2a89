"""The old primary cannot harm the promoted site, and stops for good once it has heard."""

import hashlib

import nbd
import pytest

from harness import Lab, run, wait_until

UNCONFIRMED = "failover.start_unconfirmed=true"  # So that a deposed site can take stray writes.


def digests(lab: Lab, site: str) -> dict[str, str]:
    found = {}
    for volume, uri in lab.exports(site).items():
        run("nbdcopy", uri, lab.scratch / "copy")
        found[volume] = hashlib.sha256((lab.scratch / "copy").read_bytes()).hexdigest()
    return found


def restart(lab: Lab, site: str, **expected) -> None:
    lab.kill(site)
    lab.start(site)
    lab.wait_for_status(site, **expected)


def await_refusal_of_writes(lab: Lab) -> None:
    wait_until(lambda: all("is fenced" in lab.log(node) for node in ("east-0", "east-1")),
               "both nodes to hear of the promotion")
    for uri in lab.exports("east").values():
        client = nbd.NBD()
        client.set_strict_mode(0)  # So that it is the node that refuses.
        with pytest.raises(nbd.Error, match="policy|EPERM"):
            client.connect_uri(uri)
            client.pwrite(b"too late", 0)


@pytest.mark.parametrize("west_meanwhile", ["runs", "restarts", "loses its etcd"])
def test_old_primary_returns_with_its_backlog_and_changes_nothing(lab, west_meanwhile):
    lab.up(split=True, volume_size="16MiB", set=UNCONFIRMED)
    lab.load(rate=500, duration="1s")
    lab.wait_until_replicated()
    lab.link("down")
    lab.load(after=lab.record, rate=500, duration="1s")
    lab.kill("east")
    lab.promote()
    lab.load("west", after=lab.record, rate=500, duration="1s")
    promoted = digests(lab, "west")
    if west_meanwhile == "loses its etcd":
        lab.wipe("west-etcd")
        (lab.dir / "data/west-0/trust-this-folder").touch()  # For its next start.
    if west_meanwhile != "runs":
        restart(lab, "west", serving=True)

    # It cannot tell a promotion from an outage, so it takes writes until the link returns.
    lab.start("east")
    lab.wait_for_status("east", serving=True)
    client = lab.connect("east", "db000.log")
    client.pwrite(b"stale" * 1000, 0, nbd.CMD_FLAG_FUA)
    assert lab.status("east")["backlog_bytes"] > 0
    lab.link("up")
    await_refusal_of_writes(lab)
    with pytest.raises(nbd.Error):
        client.pwrite(b"too late", 0)
    assert digests(lab, "west") == promoted
    restart(lab, "west", serving=True)
    assert digests(lab, "west") == promoted
    lab.check(expect_all=True)


def test_promote_fences_a_source_that_only_the_command_reaches(lab):
    lab.up(volume_size="16MiB")
    client = lab.connect("east", "db000.log")
    client.pwrite(b"in time", 0)
    lab.wait_until_replicated()
    lab.link("down")
    assert "Site east is fenced" in lab.promote().stdout
    with pytest.raises(nbd.Error):
        client.pwrite(b"too late", 0, nbd.CMD_FLAG_FUA)


def test_promote_refuses_a_source_that_has_not_heard_that_it_is_deposed(lab):
    lab.up(volume_size="16MiB", set=UNCONFIRMED)
    assert "Site west is its standby" in lab.promote("east").stdout
    lab.link("down")
    lab.kill("east")
    lab.promote()
    lab.start("east")
    lab.wait_for_status("east", serving=True)
    client = lab.connect("east", "db000.log")
    refused = lab.promote("east", check=False)
    assert refused.returncode == 1 and "is the source of epoch 2" in refused.stderr
    with pytest.raises(nbd.Error):
        client.pwrite(b"too late", 0)


def test_promote_names_the_nodes_that_it_could_not_fence(lab):
    lab.up(volume_size="16MiB")
    lab.pause("east-1")
    assert "do not answer: east-1." in lab.promote().stdout
    assert "is fenced" in lab.log("east-0")


def test_fenced_site_stays_fenced_on_its_own_and_cannot_be_promoted(lab):
    lab.up()
    lab.load(rate=500, duration="1s")
    assert "still connected" in lab.promote().stdout
    await_refusal_of_writes(lab)
    lab.link("down")
    for loss in "kill", "wipe":
        lab.command(loss, "east-etcd")
        if loss == "wipe":
            (lab.dir / "data/east-0/trust-this-folder").touch()
        restart(lab, "east", state="fenced", promotable=False, serving=False, epoch=2)
        wait_until(lambda: "node-silent" not in lab.status("east")["problem_codes"],
                   "the second node, which starts only once the first vouches for it")
        await_refusal_of_writes(lab)
        for without_etcd in (False, True):
            refused = lab.promote("east", check=False, without_etcd=without_etcd)
            assert refused.returncode != 0 and "cannot be promoted" in refused.stderr
