# S18: a silent first name server prevents every reconnection.
# Takes about 110 s.
"""The standby's nodes go by host names, and the first of two name servers dies.

Both name servers are mocks in the lab's network, and only the source's nodes are told of them.
Right: after a short break of the link, replication resumes through the second.
"""
import socket
import sys
import time

from field_rig import BIN, Lab, finish, run, writers

if len(sys.argv) > 1:  # A name server: it answers "NAME.A-B-C-D.test" with A.B.C.D.
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((sys.argv[1], 53))
        while True:
            query, caller = server.recvfrom(512)
            end = query.index(0, 12) + 5
            label = query[13 + query[12]:]
            address = socket.inet_aton(label[1:1 + label[0]].decode().replace("-", "."))
            is_a = query[end - 3] == 1
            answer = bytes.fromhex("c00c00010001000000050004") + address if is_a else b""
            head = query[:2] + bytes([0x85, 0x80, 0, 1, 0, is_a, 0, 0, 0, 0])
            server.sendto(head + query[12:end] + answer, caller)

with Lab() as lab:
    servers = [lab.address("east-0").rsplit(".", 1)[0] + end for end in (".250", ".251")]
    for one in servers:
        lab.spawn(*lab.inside("east"), sys.executable, __file__, one)
    resolver = lab.scratch / "resolv.conf"
    resolver.write_text("".join(f"nameserver {one}\n" for one in servers))
    lab.do("start", "west", "east-etcd")
    numeric = lab.config.read_text()
    for node in ("west-0", "west-1"):
        lab.edit(f'"{lab.address(node)}:', f'"{node}.{lab.address(node).replace(".", "-")}.test:')
    with_mocks = ["unshare", "--mount", "sh", "-c",
                  'mount --bind "$0" /etc/resolv.conf && exec "$@"', resolver]
    run(*with_mocks, BIN / "tidemark-lab", "start", "--dir", lab.dir, "east")
    lab.config.write_text(numeric)  # For the commands, which run outside.
    lab.do("wait")
    load = writers(lab)

    def recovery(limit: float) -> float:
        lab.do("link", "down")
        time.sleep(4)
        lab.do("link", "up")
        start = time.monotonic()
        return time.monotonic() - start if lab.settle(limit) else float("inf")

    usual = recovery(30)
    run(*lab.inside("east"), "nft",
        "add table ip dns; add chain ip dns in { type filter hook input priority 0; };"
        f"add rule ip dns in ip daddr {servers[0]} udp dport 53 drop")
    start = time.monotonic()
    name = f"west-0.{lab.address('west-0').replace('.', '-')}.test"
    run(*lab.inside("east"), *with_mocks, "getent", "ahosts", name)
    print(f"getent still resolves a node's name, in {time.monotonic() - start:.1f} s")
    took = recovery(75)
    print(lab.order("status", "east")[1])
    run(*lab.inside("east"), "nft", "delete table ip dns")
    start = time.monotonic()
    print(f"caught up: {lab.settle(30)}, {time.monotonic() - start:.1f} s after its return")
    finish(took < 60, f"resumed in {usual:.1f} s with both name servers, "
                      + (f"{took:.1f} s" if took <= 80 else "not in 75 s") + " with the first dead")
