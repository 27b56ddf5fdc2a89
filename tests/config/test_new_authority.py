"""What follows from the authority or a node's key outlasts their replacement."""

import nbd
import pytest

from harness import Lab, run, wait_until
from disks.test_mark_keys import spot_on
from disks.test_mending import (BLOCK, COPIES, SPOT, assert_only_the_spot_fails, fail_over, flip,
                                push_out_of_journals, read, up)
from hosts.test_takeover import stood_in_for, wait_until_mirrored


def replace_keys(lab: Lab) -> None:
    """With new keys for everybody, and otherwise as docs/replacing-the-authority.md says."""
    members, tls = lab.members(), lab.dir / "tls"
    lab.stop("all")
    for certificate in [tls / "ca.crt", *set(tls.glob("*.crt")) - {tls / "ca.crt"}]:
        name = certificate.stem
        subject = run("openssl", "x509", "-in", certificate, "-noout", "-subject",
                      "-nameopt", "compat").stdout.strip().removeprefix("subject=")
        signer = [] if name == "ca" else ["-CA", tls / "ca.crt", "-CAkey", tls / "ca.key"]
        address = members.get(name, {}).get("address")
        hosts = ["-addext", f"subjectAltName=IP:{address}"] if address else []
        run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
            "-nodes", "-days", "3650", "-subj", subject, *signer, *hosts,
            "-keyout", tls / f"{name}.key", "-out", certificate)
    for stamp in [*lab.dir.glob("data/*/owner"), *lab.dir.glob("data/*/shards/.owner")]:
        stamp.unlink()


def replace_authority(lab: Lab) -> None:
    replace_keys(lab)
    lab.start("all")
    lab.confirm("east")
    lab.wait_for_status("east", serving=True)
    lab.tidemark("reload", site="east")


def test_a_mark_stays_one_also_on_a_disk_that_never_knew_the_old_authority(lab: Lab) -> None:
    up(lab)
    lab.stop(*COPIES)
    flip(lab, *COPIES)
    lab.start(*COPIES)
    with pytest.raises(nbd.Error, match="Input/output error"):
        read(lab, "east", BLOCK, SPOT)
    lab.connect("east", "db000.data").pwrite(bytes(512), SPOT + 1024)
    push_out_of_journals(lab)
    wait_until(lambda: all(spot_on(lab, node).startswith(b"TM-LOS") for node in COPIES), "marks")
    replace_authority(lab)
    assert_only_the_spot_fails(lab, "east")
    lab.wipe("west-0")
    lab.start("west-0")
    push_out_of_journals(lab)
    lab.wait_until_on_every_copy()
    wait_until(lambda: spot_on(lab, "west-0")[:12] == spot_on(lab, "east-0")[:12], "the old mark")
    fail_over(lab)
    assert_only_the_spot_fails(lab, "west")


def test_a_stand_in_still_ships_a_lost_hosts_last_writes(lab: Lab) -> None:
    lab.up(hosts=3, databases=3, volume_size="16MiB", set="replication.mirrors=on")
    replace_authority(lab)
    lab.wait_until_on_every_copy()
    wait_until_mirrored(lab, 3)
    lab.link("down")
    lab.connect("east", "db000.data").pwrite(b"mail", 0)
    lab.kill("east-0")
    lab.link("up")
    wait_until(lambda: stood_in_for(lab) == ["mbx000"], "a stand-in")
    fail_over(lab)
    assert lab.connect("west", "db000.data").pread(4, 0) == b"mail"


def test_one_node_still_fences_an_old_site_that_returns(lab: Lab) -> None:
    lab.up(volume_size="16MiB")
    lab.wait_until_on_every_copy()
    lab.kill("east")
    lab.promote()
    replace_keys(lab)
    lab.start("west")
    wait_until(lambda: lab.tidemark("confirm", site="west", yes=True)
               and lab.status("west")["serving"], "west to serve")
    lab.tidemark("reload", site="west")
    lab.kill("west-1")
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
