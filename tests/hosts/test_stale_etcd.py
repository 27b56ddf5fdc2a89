"""etcd answers plain reads from the past, and so still shows a seal that its shard has broken."""

import json
import sys
from pathlib import Path

from harness import Lab, run, wait_until
from hosts.test_takeover import stood_in_for
from failover.test_two_images import await_newest_image

PROXY_PORT = 12379
FIRST, SECOND = b"first".ljust(4096), b"second".ljust(4096)


def in_east(lab: Lab) -> list[str]:
    return ["nsenter", f"--net=/proc/{lab.members()['east-etcd-0']['pid']}/ns/net"]


def put_proxies_before_etcd(lab: Lab, flag: Path) -> None:
    config = lab.config.read_text()
    for name, member in lab.members().items():
        if name.startswith("east-etcd"):
            address = member["address"]
            lab.spawn(f"{name}-proxy", *in_east(lab), sys.executable,
                      Path(__file__).parents[1] / "stale_etcd.py", lab.dir / "tls", name, address,
                      PROXY_PORT, flag)
            wait_until(lambda: "ready" in lab.log(f"{name}-proxy"), "the proxy")
            config = config.replace(f"{address}:2379", f"{address}:{PROXY_PORT}")
    lab.config.write_text(config)
    lab.tidemark("reload", site="east", yes=True)


def freeze_plain_reads(lab: Lab, flag: Path) -> None:
    tls = lab.dir / "tls"
    reply = run("etcdctl", "get", "any", write_out="json", cacert=tls / "ca.crt",
                cert=tls / "operator.crt", key=tls / "operator.key",
                endpoints=f"https://{lab.members()['east-etcd-0']['address']}:2379")
    draft = flag.with_suffix(".new")
    draft.write_text(str(json.loads(reply.stdout)["header"]["revision"]))
    draft.rename(flag)


def cut_from_other_nodes(lab: Lab, node: str) -> None:
    """So that only etcd can tell what it does."""
    members = lab.members()
    own = members.pop(node)["address"]
    others = ",".join(one["address"] for name, one in members.items() if "etcd" not in name)
    run(*in_east(lab), "nft", f"""add table ip apart
        add chain ip apart faults {{ type filter hook prerouting priority raw; }}
        add rule ip apart faults ip saddr {own} ip daddr {{ {others} }} drop
        add rule ip apart faults ip daddr {own} ip saddr {{ {others} }} drop""")


def test_no_cut_passes_on_a_seal_that_only_a_stale_read_shows(lab):
    lab.up(hosts=3, databases=3, set=["replication.mirrors=off",
                                      "failover.start_unconfirmed=true"])
    flag = lab.scratch / "revision"
    put_proxies_before_etcd(lab, flag)
    leader = int(lab.status("east")["leader"].removeprefix("east-"))
    victim = (leader + 1) % 3
    sealed, other = f"db{victim:03}.log", f"db{leader:03}.log"
    lab.wait_until_replicated()
    lab.stop(f"east-{victim}")
    wait_until(lambda: stood_in_for(lab) == [f"mbx{victim:03}"], "a stand-in")
    lab.wait_until_replicated()

    freeze_plain_reads(lab, flag)
    cut_from_other_nodes(lab, f"east-{victim}")
    lab.start(f"east-{victim}")
    wait_until(lambda: run("nbdinfo", "--size", lab.exports("east")[sealed]), "it to serve again")
    lab.connect("east", sealed).pwrite(FIRST, 0)
    lab.connect("east", other).pwrite(SECOND, 0)

    # The commits go on only by leaving it behind, so the whole image has neither write.
    assert await_newest_image(lab)["left_behind"] == [f"db{victim:03}"]
    assert "standing in for its node" in lab.log(f"east-{leader}")
    lab.kill("east")
    lab.promote(image="whole")
    assert [lab.connect("west", name).pread(4096, 0) for name in (sealed, other)] == [
        bytes(4096)] * 2
