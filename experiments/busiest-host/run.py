#!/usr/bin/env python3
"""One loaded host whose two neighbours are behind a jittery network. Run it as root.

    run.py BIN JITTER [OPTION...] [-- OPTION OF THE LOAD...]

JITTER is jitter.cc, built. The lab is under TMPDIR. It prints one row, with times in ms.
"""
import argparse
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

NBD_PORT, PROBE_PORT = 10809, 7401


def probe(near: int, far: int, seconds: float) -> None:
    """Bare round trips over UDP, between two members' groups. They do not wait for each other."""
    def socket_of(group: int) -> socket.socket:
        os.setegid(group)
        return socket.socket(type=socket.SOCK_DGRAM)

    def echo() -> None:
        while True:
            server.sendto(*server.recvfrom(64))

    def listen() -> None:
        while True:
            sent = float(client.recv(64))
            took.append(time.monotonic() - sent)

    took: list[float] = []
    client, server = socket_of(near), socket_of(far)
    server.bind(("127.0.0.1", PROBE_PORT))
    client.connect(("127.0.0.1", PROBE_PORT))
    for job in echo, listen:
        threading.Thread(target=job, daemon=True).start()
    for _ in range(int(seconds * 200)):
        client.send(str(time.monotonic()).encode())
        time.sleep(0.005)
    took.sort()
    print(f"{took[len(took) // 2] * 1e3:.1f}; {took[len(took) * 99 // 100] * 1e3:.1f}")


def output(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE,
                          text=True).stdout


def cpu_seconds(pid: str) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[11:13])) / 100


def share_cores() -> tuple[list[int], list[int], list[int], list[int]]:
    """For the host and its load, the neighbours, the jitter, and all others."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 10:
        return cores, cores, cores, cores
    return cores[:4], cores[4:6], cores[6:7], cores[7:]


def pin(pid: object, cores: list[int]) -> None:
    subprocess.run(["taskset", "-apc", ",".join(map(str, cores)), str(pid)],
                   stdout=subprocess.DEVNULL)


def queued_seconds(pid: str) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9


def measure(options: argparse.Namespace, folder: Path) -> None:
    lab = options.bin / "tidemark-lab"
    pids = re.findall(r"(?m)^east-\d .* (\d+)$", output(lab, "ps", "--dir", folder))
    for pid, cores in zip(pids, (HOST, NEIGHBOURS, NEIGHBOURS)):
        pin(pid, cores)
    groups = [Path(f"/proc/{pid}").stat().st_gid for pid in pids]
    inside = ["nsenter", f"--net=/proc/{pids[0]}/ns/net"]
    listed = output(options.bin / "tidemark", "exports", "--config", folder / "cluster.toml",
                    "--site", "east")
    mine = [line for line in listed.splitlines() if "east-0/" in line or f":{NBD_PORT}/" in line]
    if not options.unix:
        mine = [f"{name} nbd://127.0.0.1:{NBD_PORT}/{name}" for name, _ in map(str.split, mine)]
    (folder / "exports").write_text("\n".join(mine) + "\n")
    with subprocess.Popen([*inside, options.jitter, str(len(pids)), options.slowness]) as line:
        try:
            pin(line.pid, LINE)
            pin(os.getpid(), HOST)
            for queue, group in enumerate(groups):
                for protocol, port in ("tcp", 7400), ("udp", PROBE_PORT):
                    output(*inside, "iptables", "-t", "mangle", "-A", "OUTPUT", "-o", "lo", "-p",
                           protocol, "-m", "multiport",
                           "--ports", port, "-m", "owner", "--gid-owner", group, "-j", "MARK",
                           "--set-mark", queue + 1)
                # Held any earlier, a packet would still count against its socket.
                output(*inside, "iptables", "-t", "raw", "-A", "PREROUTING", "-m", "mark",
                       "--mark", queue + 1,
                       "-j", "NFQUEUE", "--queue-num", queue, "--queue-bypass")
            time.sleep(1)
            queued = -queued_seconds(pids[0])
            before = [cpu_seconds(pid) for pid in pids]
            with subprocess.Popen([*inside, sys.executable, __file__, "probe",
                                   *map(str, (*groups[:2], options.seconds))],
                                  stdout=subprocess.PIPE, text=True) as prober:
                report = json.loads(output(
                    *inside, lab, "load", "--exports", folder / "exports", "--record",
                    folder / "record", "--json", "--seed", 11,
                    "--threads", 1, "--skew", options.skew, "--mix", options.mix, "--phase",
                    "1000:1s",
                    "--phase", f"{options.rate}:{options.seconds}s", *options.load))
                round_trip = prober.communicate()[0].strip()
            queued += queued_seconds(pids[0])
            used = [cpu_seconds(pid) - earlier for pid, earlier in zip(pids, before)]
            status = json.loads(subprocess.run([options.bin / "tidemark", "status", "--config",
                                                folder / "cluster.toml", "--site",
                                                "east", "--json"], stdout=subprocess.PIPE).stdout)
        finally:
            line.kill()
    checked = subprocess.run([*inside, lab, "check", "--exports", folder / "exports", "--record",
                              folder / "record"],
                             stdout=subprocess.DEVNULL)

    def times(name: str) -> str:
        return "; ".join(f"{report[name][f'{key}_seconds'] * 1e3:.1f}" for key in ("p50", "p99",
                                                                                   "p999", "max"))

    writes = int(options.rate) * options.seconds
    print(f"| due {times('latency')} | sent {times('service')} | round trip {round_trip} "
          f"| µs a write {used[0] / writes * 1e6:.0f}; {sum(used[1:]) / writes * 1e6:.0f} "
          f"| loop queued {queued / options.seconds:.0%} "
          f"| mirrored {status['mirrored_shards']} "
          f"| {'right' if checked.returncode == 0 else 'WRONG'} |")


def main() -> None:
    if sys.argv[1] == "probe":
        return probe(*map(int, sys.argv[2:]))
    parser = argparse.ArgumentParser()
    parser.add_argument("bin", type=Path)
    parser.add_argument("jitter")
    parser.add_argument("load", nargs="*")
    parser.add_argument("--rate", default="13600")
    parser.add_argument("--mix", default="peak")
    parser.add_argument("--skew", default="2.3", help="At 2.3, one log has 59% of the writes")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--slowness", default="1", help="Of the loaded host's network")
    parser.add_argument("--unix", action="store_true", help="NBD by a Unix socket, and not by TCP")
    options = parser.parse_intermixed_args()
    pin(os.getpid(), OTHERS)
    with tempfile.TemporaryDirectory() as top:
        Path(top).chmod(0o755)
        lab, folder = options.bin / "tidemark-lab", Path(top) / "lab"
        output(lab, "up", "--dir", folder, "--hosts", 3, "--databases", 21, "--standby-nodes", 1,
               "--volume-size", "64MiB",
               "--journal-size", "256MiB", "--set",
               f"nodes.east-0.nbd_address=127.0.0.1:{NBD_PORT}")
        try:
            measure(options, folder)
        finally:
            output(lab, "down", "--dir", folder)


HOST, NEIGHBOURS, LINE, OTHERS = share_cores()
main()
