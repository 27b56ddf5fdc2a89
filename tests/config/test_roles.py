"""Keys with names and roles: what each may do, how one is revoked, and what the log says."""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from config.test_certificates import FREEZE, Refused, ask
from deployment import Deployment
from harness import BIN, run, wait_until
from harness.programs import Finished

EVERYONE = {"operator", "backup", "viewer"}
OPERATOR = {"operator"}
# In this order, none of them changes what a later one needs.
COMMANDS = {
    "status --check --max-lag 1h --site west": EVERYONE,
    "exports --site east": EVERYONE,
    "config --site east": EVERYONE,
    "log --site east": EVERYONE,
    "snapshot list --site west": EVERYONE,
    "snapshot exports kept --site west": EVERYONE,
    "drill status --site west": EVERYONE,
    "snapshot create by-{key} --site west": {"operator", "backup"},
    "snapshot delete by-{key} --site west": {"operator", "backup"},
    "drill start --site west": OPERATOR,
    "drill exports --site west": EVERYONE,
    "drill stop --site west": OPERATOR,
    "verify --site west": OPERATOR,
    "limit none --site east": OPERATOR,
    "limit db000 none --site east": OPERATOR,
    "reload --site east": OPERATOR,
    "certs revoke nobody --site east": OPERATOR,
}
# With an operator's key, these would only show a plan, or find nothing to do.
PLANS = ["promote --site west", "rejoin --site east", "confirm --site east", "detach --site west",
         "attach --site east", "restore --site east", "salvage --site east",
         "rollback db000 --to kept --site east", "restore-backup . --site east"]
MOVES = ["switchover --site west", "move east-0 --site east", "drain east-0 --site east"]


def issue(folder: Path, name: str, role: str) -> Path:
    """Gives the bundle."""
    run(BIN / "tidemark", "certs", "issue", name, dir=folder, role=role, days=90)
    return folder / "keys" / name


def with_key(bundle: Path, line: str, check: bool = False) -> Finished:
    return run(BIN / "tidemark", *line.split(), config=bundle / "cluster.toml", check=check)


def etcd_admits(group: Deployment, key: Path) -> bool:
    return run("etcdctl", "get", "probe", cacert=group.dir / "tls" / "ca.crt", cert=f"{key}.crt",
               key=f"{key}.key", endpoints=f"https://{group.hosts['west'][0]}:7401",
               check=False).returncode == 0


def refuses(bundle: Path, site: str) -> bool:
    """Whether no node of the site answers, since the key is revoked."""
    status = json.loads(with_key(bundle, f"status --json --local --all --site {site}").stdout)
    return status["state"] == "unreachable" and "is revoked" in json.dumps(status)


def orders_in(group: Deployment, site: str) -> list[tuple[str, str, str]]:
    entries = json.loads(group.tidemark("log", site=site, since="30d", json=True).stdout)
    return [(entry["key"], entry["command"], entry["outcome"]) for entry in entries]


def test_each_command_with_each_role_a_revoked_key_and_another_groups(group):
    group.init(log_size="1MiB", data_size="1MiB")
    group.init(dir=group.scratch / "namesake", log_size="1MiB", data_size="1MiB")
    group.start()
    keys = {role: issue(group.dir, f"{role}-1", role) for role in EVERYONE}
    keys["revoked"] = issue(group.dir, "leaver", "operator")
    keys["foreign"] = issue(group.scratch / "namesake", "operator-1", "operator")
    shutil.copy(group.dir / "tls" / "ca.crt", keys["foreign"] / "tls")
    group.tidemark("snapshot", "create", "kept", site="west")
    group.tidemark("certs", "revoke", "leaver", site="east")

    def check(line: str, key: str, may: bool) -> bool:
        done = with_key(keys[key], line.format(key=key))
        # A warning, as of a slow machine, is an answer too.
        works = done.returncode == 0 or done.stdout.startswith("WARNING")
        works &= not re.search("is revoked|TLS: ", done.stderr)  # No node has answered.
        assert works == may, (line, key, done.stdout, done.stderr)
        return True

    promotions = ["promote --yes --site west", "promote --yes --without-etcd --site west"]
    with ThreadPoolExecutor(12) as pool:  # These wait for nodes that might yet let them in.
        refusals = [pool.submit(check, line, key, False) for key in ("revoked", "foreign")
                    for line in [*promotions, *COMMANDS, *PLANS, *MOVES]]
        for line, roles in COMMANDS.items():
            for key in sorted(EVERYONE):
                if roles == EVERYONE:
                    wait_until(partial(check, line, key, True), line)
                else:
                    check(line, key, key in roles)
        assert all(refusal.result() for refusal in refusals)
    for line in PLANS:
        assert "has the role" not in with_key(keys["operator"], line).stderr
    for line in *promotions, *PLANS, *MOVES:
        for key in "backup", "viewer":
            assert f"has the role {key}" in with_key(keys[key], line).stderr, line
    assert "only its own" in with_key(keys["backup"], "snapshot delete kept --site west").stderr
    assert group.status("west")["epoch"] == 1
    assert group.tidemark("snapshot", "list", site="west").stdout.startswith("kept ")

    wait_until(lambda: etcd_admits(group, group.dir / "tls" / "operator"), "etcd")
    assert not etcd_admits(group, keys["operator"] / "tls" / "operator-1")

    expected = {("operator", "certs revoke leaver --site=east", "done"),
                ("operator-1", "promote --site west", "needs-yes"),
                ("viewer-1", "promote --site west", "refused"),
                ("leaver", "(no order named)", "refused")}
    for site in "east", "west":
        wait_until(lambda: expected <= set(orders_in(group, site)), "the log")

    group.kill("east")
    with_key(keys["operator"], "promote --yes --site west", check=True)
    assert group.status("west")["epoch"] == 2
    assert expected <= set(orders_in(group, "west"))


def test_a_revocation_outlasts_an_outage_empty_disks_and_an_empty_etcd(lab):
    lab.up(hosts=2, volume_size="8MiB")
    leaver = issue(lab.dir, "leaver", "operator")
    with_key(leaver, "limit none --site east", check=True)
    watch = lab.spawn("watch", BIN / "tidemark", "status", "--watch", "--site=east",
                      "--config", leaver / "cluster.toml")
    wait_until(lambda: "is the source" in lab.log("watch"), "a first status")
    lab.link("down")
    lab.stop("west")
    said = lab.tidemark("certs", "revoke", "leaver", site="east", check=False)
    assert said.returncode == 1 and "is not stored on west-0" in said.stderr
    wait_until(lambda: "is revoked" in lab.log("watch"), "its open channels to be closed")
    watch.kill()

    lab.kill("east")
    lab.wipe("east-etcd")
    for name in "decrees", "orders":
        run("rm", "-r", lab.dir / "data" / "east-1" / name, check=False)
    lab.start("east")
    lab.start("west")
    wait_until(lambda: refuses(leaver, "east"), "the source to refuse it")
    lab.link("up")
    wait_until(lambda: refuses(leaver, "west"), "the standby to refuse it")
    assert "leaver (operator)" in lab.tidemark("log", site="west").stdout

    with_key(issue(lab.dir, "leaver", "viewer"), "config --site east", check=True)


def test_a_move_by_a_key_that_is_then_revoked_reaches_a_node_that_was_away(lab):
    lab.up(hosts=3, standby_nodes=3, volume_size="8MiB")
    lab.wait_until_replicated()
    leaver, viewer = issue(lab.dir, "leaver", "operator"), issue(lab.dir, "screen", "viewer")
    lab.stop("west-0")
    line = "drain west-0 --site west --yes"
    with_key(leaver, line, check=True)
    said = lab.tidemark("certs", "revoke", "leaver", site="west", check=False)
    assert said.returncode == 1 and "is not stored on west-0" in said.stderr
    assert refuses(leaver, "west")
    lab.start("west-0")
    wait_until(lambda: not list(lab.dir.glob("data/west-0/shards/**/volumes")), "the deletion")
    wait_until(lambda: with_key(viewer, "status --check --max-lag 1h --site west").stdout
               .startswith(("OK", "WARNING")), "a viewer to find the copies")
    wait_until(lambda: ("leaver", line, "done") in orders_in(lab, "west"), "the log")


def test_a_revoked_node_stops_until_it_has_a_new_key(group):
    group.init(log_size="1MiB", data_size="1MiB")
    group.start()
    node = group.status("east")["leader"]
    wait_until(lambda: all(one["can_hand_over"] for one in group.status("east")["shards"].values()),
               "local copies")
    for database in range(3):
        group.connect("east", f"db00{database}.log").pwrite(b"early" * 100, 0)
    old = group.scratch / "stolen"
    shutil.copytree(group.etc(node), old)
    group.tidemark("certs", "revoke", node, site="west")
    assert refuses(old, "east") and refuses(old, "west")
    assert group.processes[node].wait(60) == 1
    group.start_node(node)
    assert group.processes[node].wait(60) == 1
    assert f"the key of {node} is revoked" in (group.scratch / f"{node}.log").read_text()
    wait_until(lambda: group.status("east")["serving"], "its shard to be handed over")
    for database in range(3):
        assert group.connect("east", f"db00{database}.log").pread(500, 0) == b"early" * 100

    run(BIN / "tidemark", "certs", "issue", node, dir=group.dir, role="node")
    run(BIN / "tidemark", "certs", "renew", dir=group.dir)
    group.copy_bundles_out()
    group.start_node(node)
    wait_until(lambda: all(one["current"] for one in group.status("east")["local_copies"].values()),
               "its copies to be current")
    assert refuses(old, "east") and refuses(old, "west")


def field(number: int, content: bytes) -> bytes:
    return bytes([number << 3 | 2, len(content)]) + content


def test_a_node_checks_the_role_for_itself(lab):
    """With requests that are written by hand, since `tidemark` checks first."""
    lab.up(hosts=1, databases=1, standby_nodes=1, volume_size="8MiB")
    shard = next(iter(lab.status("east")["shards"]))
    history, version = f"history/{shard}".encode(), b"\x08\x01"
    lab.tidemark("snapshot", "create", "kept", site="west")
    for role in "viewer", "backup":
        key = issue(lab.dir, role, role) / "tls" / role
        assert b"west" in ask(lab, key)
        assert b"only an operator" in ask(lab, key, FREEZE)
        assert b"only an operator" in ask(lab, key, version + field(4, b"text"), b"config")
        assert b"only an operator" in ask(lab, key, version + field(4, field(2, b"x")), b"access")
        assert b"only nodes" in ask(lab, key, version + field(3, b""), b"access")
        for kind in b"\x04", b"\x03":  # A swap, and a read of every key.
            assert b"needs an operator" in ask(lab, key, version + b"\x18" + kind, b"etcd")
        for order in field(4, b"\x18\x01"), field(8, b""), field(9, b""), b"\x28\x01":
            said = ask(lab, key, version + order, history)  # A pin, a read, a mend and a drill.
            assert b"only an operator" in said or b"a backup key may only" in said
        for service in b"site", b"notes", b"votes", b"map", b"carry":
            with pytest.raises(Refused, match="needs an operator"):
                ask(lab, key, service=service)
