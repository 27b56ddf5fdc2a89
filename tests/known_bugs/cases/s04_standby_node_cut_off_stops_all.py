# S4: a standby node that is cut off from its own site stalls the whole image.
# Takes about 55 s.
"""One of three standby nodes loses its own site's network, but the source still reaches it.

Every shard has a sound copy elsewhere, so P2 must hold. The control cuts it off from everyone.
"""
import json
import struct
import subprocess
import time

from rig import FAULT, Lab, finish, give_up

with Lab("--standby-nodes", "3") as lab:
    other = lab.open("east", "db001.log")
    lab.settle()
    members = json.loads(lab.lab("ps", "--json"))
    node = "west-2" if lab.status("west")["leader"] == "west-0" else "west-0"
    own = members[node]["address"]
    site = ",".join(one["address"] for name, one in members.items()
                    if name.startswith("west") and name != node)
    rules = f"""table ip apart {{ chain drops {{
        type filter hook prerouting priority raw;
        ip saddr {own} ip daddr {{ {site} }} drop
        ip daddr {own} ip saddr {{ {site} }} drop
    }}
    }}"""
    in_the_lab = ["nsenter", "-t", str(members[node]["pid"]), "-n"]
    if not FAULT:
        lab.lab("isolate", node)
    elif subprocess.run([*in_the_lab, "nft", "-f", "-"], input=rules, text=True).returncode:
        give_up("cannot set the lab's firewall")
    end = time.time() + 40
    while time.time() < end:
        other.save(struct.pack("d", time.time()))
        time.sleep(0.02)
    print("problems:", lab.status("west")["problems"], "lag:", lab.status("west")["lag_seconds"])
    lab.lab("kill", node)
    if not lab.fail_over():
        finish(False, "the promotion failed")
    lost = min(end - struct.unpack_from("d", lab.read("west", "db001.log") or bytes(8))[0], 40)
finish(lost < 30, f"{lost:.1f} s of writes lost, 40 s after {node} was cut off from its site")
