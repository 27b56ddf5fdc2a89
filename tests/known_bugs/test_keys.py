"""Open bugs of certificates, and of who may give orders."""

from deployment import Deployment
from expected import promise, shows
from harness import run


@shows("K31: any node's key can change every record in its site's etcd.")
def test_a_nodes_key_cannot_delete_its_sites_records(group: Deployment) -> None:
    group.init(log_size="1MiB", data_size="1MiB")
    group.start()
    node = "west-1" if group.status("west")["leader"] == "west-0" else "west-0"
    tls = group.dir / "tls"
    done = run("etcdctl", "del", "", prefix=True, cacert=tls / "ca.crt", cert=tls / f"{node}.crt",
               key=tls / f"{node}.key", endpoints=f"https://{group.hosts['west'][0]}:7401",
               dial_timeout="60s", command_timeout="60s", check=False)
    with promise():
        assert done.returncode != 0


@shows("K31: etcd admits a revoked key until the operator has replaced it there.")
def test_a_revocation_alone_shuts_a_node_out_of_etcd(group: Deployment) -> None:
    group.init(log_size="1MiB", data_size="1MiB")
    group.start()
    revoked = group.tidemark("certs", "revoke", "west-1", site="west", check=False)
    tls = group.dir / "tls"
    done = run("etcdctl", "put", "probe", "1", cacert=tls / "ca.crt", cert=tls / "west-1.crt",
               key=tls / "west-1.key", endpoints=f"https://{group.hosts['west'][0]}:7401",
               dial_timeout="60s", command_timeout="60s", check=False)
    with promise():
        assert revoked.returncode != 0 or done.returncode != 0
