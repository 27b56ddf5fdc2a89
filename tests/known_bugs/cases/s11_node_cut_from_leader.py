# S11: a node that loses only its leader stalls the whole image.
# Takes about 50 s.
"""One source node can open no connection to its leader. All else, also the reverse, is well.

A write on a third host, confirmed over 30 s before a disaster, must survive it.
With `--standby` a standby node and its leader are struck instead.
"""
import json
import os
import subprocess
import sys
import time

from rig import BLOCK, FAULT, Lab, finish, give_up

SITE = "west" if "--standby" in sys.argv else "east"
MAIL = os.urandom(BLOCK)

with Lab() as lab:
    lab.settle()
    members, leader = json.loads(lab.lab("ps", "--json")), lab.status(SITE)["leader"]
    struck = f"{SITE}-1" if leader == f"{SITE}-0" else f"{SITE}-0"
    name = next(f"db00{host}.data" for host in range(3) if f"east-{host}" not in (leader, struck))
    volume = lab.open("east", name)
    rules = ("table ip cut_off {\n chain in {\n type filter hook input priority 0\n"
             f" ip saddr {members[struck]['address']} ip daddr {members[leader]['address']}"
             f" tcp dport {members[leader]['port']} drop\n }}\n}}\n")
    words = ["nsenter", "-t", str(members[leader]["pid"]), "-n", "nft", "-f", "-"]
    if FAULT and subprocess.run(words, input=rules, text=True).returncode:
        give_up("the lab's network took no rule")
    time.sleep(5)
    volume.save(MAIL)
    end = time.monotonic() + 35
    while time.monotonic() < end:
        volume.save(MAIL, BLOCK)
        time.sleep(0.1)
    lag = lab.status("west")["lag_seconds"]
    if not lab.fail_over():
        finish(False, f"lag {lag} s, and the promotion failed")
    has_survived = lab.read("west", name) == MAIL
finish(has_survived,
       f"lag {lag} s; a write confirmed 35 s before the disaster survived: {has_survived}")
