# H8: etcd's space alarm stalls the image, and status does not name it.
# Takes about 60 s.
"""The standby's etcd reaches its space quota, so it answers reads and refuses writes.

Right: no source write waits, status blames etcd, and commits resume once space is freed.
"""
import json
import os
import subprocess
import time

from field_rig import BIN, Lab, attempt, finish, run, writers, wrong_after_failover

with Lab() as lab:
    run("env", "ETCD_QUOTA_BACKEND_BYTES=8000000",
        BIN / "tidemark-lab", "start", "--dir", lab.dir, "all")
    lab.do("wait")
    load = writers(lab)
    members = [lab.member(f"west-etcd-{number}") for number in range(3)]
    endpoints = ",".join(f"https://{one['address']}:{one['port']}" for one in members)
    etcdctl = ["etcdctl", f"--endpoints={endpoints}", f"--cacert={lab.dir}/tls/ca.crt",
               f"--cert={lab.dir}/tls/operator.crt", f"--key={lab.dir}/tls/operator.key"]
    for _ in range(60):
        subprocess.run([*etcdctl, "put", "/ballast"], input=os.urandom(200_000).hex().encode(),
                       capture_output=True)
        if "NOSPACE" in run(*etcdctl, "alarm", "list"):
            break
    run(*etcdctl, "del", "/ballast")
    time.sleep(35)
    lag = lab.lag()
    print(lab.order("status", "west")[1])
    in_status = any("etcd" in line for line in lab.complaints())
    in_log = any("space" in (lab.dir / f"logs/west-{n}.log").read_text() for n in range(2))
    doctor = attempt(BIN / "tidemark", "doctor", "--config", lab.config)[0]
    heads = json.loads(run(*etcdctl, "endpoint", "status", "--write-out=json"))
    run(*etcdctl, "compact", "--physical", heads[0]["Status"]["header"]["revision"])
    run(*etcdctl, "defrag")
    run(*etcdctl, "alarm", "disarm")
    wrong = wrong_after_failover(lab, load)
    wait = max(writer.longest for writer in load)
    finish((in_status or lag < 30) and wait < 2 and not wrong,
           f"{wrong} wrong sectors; lag {lag:.0f} s; doctor exited {doctor}; "
           f"cause in a node's log: {in_log}, in status: {in_status}")
