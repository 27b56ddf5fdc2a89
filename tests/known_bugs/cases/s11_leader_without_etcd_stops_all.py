# S11: a leader that loses only etcd stalls the recovery point.
# Takes about 50 s.
"""The source's leader can no longer reach etcd. etcd, the link and all else are sound.

The other hosts' writes must still reach the standby within 30 s. With `--standby` it is the
standby's leader. The control cuts off a node that does not lead.
"""
import json
import struct
import subprocess
import sys
import time

from rig import FAULT, Lab, finish, give_up

SITE = "west" if "--standby" in sys.argv else "east"


def firewall(pid: int, rules: str) -> None:
    """In the lab's own network namespace, which goes with the lab."""
    if subprocess.run(["nsenter", "-t", str(pid), "-n", "nft", "-f", "-"], input=rules,
                      text=True).returncode:
        give_up("cannot set the lab's firewall")


with Lab() as lab:
    lab.settle()
    members, leader = json.loads(lab.lab("ps", "--json")), lab.status(SITE)["leader"]
    node = leader if FAULT else f"{SITE}-{int(leader.endswith('0'))}"
    volume = "db001.log" if node == "east-0" else "db000.log"
    other = lab.open("east", volume)
    etcd = ",".join(one["address"] for name, one in members.items() if f"{SITE}-etcd" in name)
    firewall(members[node]["pid"], f"""table ip apart {{ chain drops {{
        type filter hook prerouting priority raw;
        ip saddr {members[node]["address"]} ip daddr {{ {etcd} }} drop
    }}
    }}""")
    end = time.time() + 40
    while time.time() < end:
        other.save(struct.pack("d", time.time()))
        time.sleep(0.02)
    print("problems:", lab.status(SITE)["problems"], "lag:", lab.status("west")["lag_seconds"])
    lab.lab("kill", "east")
    if SITE == "west":
        firewall(members[node]["pid"], "delete table ip apart")
    promoted = lab.fail_over()
    if not promoted:
        finish(False, "the promotion failed")
    lost = min(end - struct.unpack_from("d", lab.read("west", volume) or bytes(8))[0], 40)
finish(lost < 30, f"{lost:.1f} s of a healthy host's writes lost, 40 s after {node} lost etcd")
