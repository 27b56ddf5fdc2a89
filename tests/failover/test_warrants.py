"""Only an operator begins an epoch, and nodes pass that on."""

from harness import Lab, run, wait_until

EPOCH_2_AT_WEST = "\x08\x01\x12\x08\x08\x02\x12\x04west"  # A SiteRecord of wire/common.proto.


def forge_an_epoch(lab: Lab) -> None:
    etcd, tls = lab.members()["west-etcd-0"], lab.dir / "tls"

    def etcdctl(*words: str) -> str:
        return run("etcdctl", *words, cacert=tls / "ca.crt", cert=tls / "west-1.crt",
                   key=tls / "west-1.key",
                   endpoints=f"https://{etcd['address']}:{etcd['port']}").stdout

    [key] = [key for key in etcdctl("get", "--prefix", "--keys-only", "/").split()
             if key.endswith("/record")]
    etcdctl("put", key, EPOCH_2_AT_WEST)
    wait_until(lambda: "epoch 2" in lab.log("west-0") + lab.log("west-1"), "a node to read it")


def test_a_nodes_key_begins_no_epoch_through_etcd(lab):
    lab.up(volume_size="16MiB")
    forge_an_epoch(lab)
    assert [lab.status(site)["epoch"] for site in ("east", "west")] == [1, 1]
    lab.connect("east", "db000.log").pwrite(b"mail", 0)
    lab.wait_until_replicated()
    assert [lab.status(site)["epoch"] for site in ("east", "west")] == [1, 1]


def test_promote_finishes_no_unsigned_epoch_unasked(lab):
    lab.up(volume_size="16MiB")
    lab.kill("east-1")  # Until every node denies it, the record stays in etcd.
    forge_an_epoch(lab)
    refused = lab.tidemark("promote", site="west", check=False)
    assert refused.returncode != 0 and "is said to have begun" in refused.stderr
    lab.connect("east", "db000.log").pwrite(b"mail", 0)


def test_one_node_fences_the_old_source_with_the_operators_signature(lab):
    lab.up(volume_size="16MiB")
    lab.wait_until_on_every_copy()
    lab.kill("east", "west-1")
    lab.promote()
    lab.start("east")
    lab.wait_for_status("east", state="fenced")
