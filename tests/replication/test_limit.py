"""Only this group's operator changes the cap that `limit` sets."""

from harness import Lab, run, wait_until
from steps import small_lab

KEY = "/tidemark/lab/bandwidth-cap"
UNSIGNED_CAP = "\x08\x01\x10\x01\x18\x64"  # A Cap of pace.proto, of 100 bytes a second.


def etcdctl(lab: Lab, *words: str) -> str:
    etcd, tls = lab.members()["east-etcd-0"], lab.dir / "tls"
    return run("etcdctl", *words, cacert=tls / "ca.crt", cert=tls / "east-0.crt",
               key=tls / "east-0.key", dial_timeout="60s", command_timeout="60s",
               endpoints=f"https://{etcd['address']}:{etcd['port']}").stdout


def limit(lab: Lab) -> None:
    small_lab(lab, hosts=1, bandwidth_cap="9MB/s")
    lab.tidemark("limit", "500kB/s", site="east")
    stored = lab.dir / "data/east-0/bandwidth-cap"
    wait_until(lambda: stored.exists() and stored.stat().st_size > 100, "the signed cap on disk")


def test_an_empty_etcd_keeps_the_limit(lab: Lab) -> None:
    limit(lab)
    lab.stop("east-0")
    lab.wipe("east-etcd")
    lab.start("east")
    lab.wait_for_status("east", bandwidth_cap_bytes_per_second=500_000)
    wait_until(lambda: KEY in etcdctl(lab, "get", "--keys-only", KEY), "etcd to have it again")
    lab.tidemark("limit", "config", site="east")
    lab.wait_for_status("east", bandwidth_cap_bytes_per_second=9_000_000)


def test_a_cap_that_no_operator_signed_is_not_taken(lab: Lab) -> None:
    limit(lab)
    wait_until(lambda: etcdctl(lab, "put", KEY, UNSIGNED_CAP), "the forgery")
    wait_until(lambda: "does not take the bandwidth cap" in lab.log("east-0"), "the refusal")
    lab.wait_for_status("east", bandwidth_cap_bytes_per_second=500_000)


def test_a_node_that_has_never_stored_a_cap_takes_that_of_an_earlier_release(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    lab.stop("east-0")
    (lab.dir / "data/east-0/bandwidth-cap").unlink(missing_ok=True)
    wait_until(lambda: etcdctl(lab, "put", KEY, UNSIGNED_CAP), "the old cap")
    lab.start("east-0")
    lab.wait_for_status("east", bandwidth_cap_bytes_per_second=100)


def test_a_damaged_stamp_on_disk_outranks_no_order(lab: Lab) -> None:
    limit(lab)
    lab.stop("east-0")
    with (lab.dir / "data/east-0/bandwidth-cap").open("ab") as stored:
        stored.write(b"\xe0\x12" + b"\xff" * 8 + b"\x7f")  # The field `stamp`, again.
    lab.start("east-0")
    lab.tidemark("limit", "1MB/s", site="east")
    lab.wait_for_status("east", bandwidth_cap_bytes_per_second=1_000_000)
