"""Times each step of every cut, and every sync and frame to a mirror, with the kernel's uprobes.

Compare with a run that has none: what they cost a crowded machine is not known.

Usage: probes.py find TIDEMARK >PROBES, with the program before it is stripped.
       probes.py start TIDEMARK <PROBES, as root on each machine. Later: probes.py stop >steps.json

The offsets into structures are those of x86-64 at commit 3833b579. gdb's `ptype /o` shows them.
"""
import json
import re
import subprocess
import sys
from collections import defaultdict, deque
from pathlib import Path

TRACING = Path("/sys/kernel/tracing")
AFTER = "+40"  # Of a Batch. Its Progress has `batches` at 64 and `next_cut` at 80.
PROBES = {  # The function, its object, and the numbers that it is called with.
    "numbered": ("cut::Numbering::give(", "%di", "%si"),
    "fixed": ("source::Primary::take_cut(", "%di", "+16(%si)", "+8(%si)"),
    "drafted": ("ship::Transmitter::encode(", "%di", f"+80({AFTER}(%si))", f"+64({AFTER}(%si))"),
    "sent": ("ship::Transmitter::send(", "%di", "+8(%sp)"),
    "arrived": ("ship::Receiver::take(", "%si", f"+80({AFTER}(%dx))"),
    "journaled": ("ship::Inbox::append(", "%di", "+80(%r8)"),
    "durable": ("ship::Inbox::take_as_durable(", "%di", "+80(%dx)"),
    "proposed": ("wire::Register<tidemark::wire::SiteRecord>::swap_in_its_format(", "%di",
                 "+32(+32(%si))"),
    "committed": ("ship::Inbox::on_record(", "%di", "+32(+32(%si))"),
    "frame": ("mirror::Link::pump(", "%di"),
    "ack": ("mirror::Link::on_ack(", "%si"),
    "launch": ("store::Syncer::launch(", "%di"),
    "land": ("store::Syncer::land(", "%di"),
}


def output_of(*command: str) -> str:
    return subprocess.check_output(command, text=True)


def find(program: str) -> None:
    text = next(line.split() for line in output_of("readelf", "-lW", program).splitlines()
                if "LOAD" in line and "R E" in line)
    shift = int(text[2], 16) - int(text[1], 16)
    symbols = [line.split(" ", 2) for line in output_of("nm", "-C", program).splitlines()]
    for name, (function, *arguments) in PROBES.items():
        address, = (int(at, 16) for at, _, symbol in symbols
                    if symbol.startswith("tidemark::" + function) and "[clone" not in symbol
                    and "lambda" not in symbol)
        fetches = " ".join(f"a{i}={argument}:u64" for i, argument in enumerate(arguments))
        print(f"p:tidemark/{name} PROGRAM:{address - shift:#x} {fetches}")


def start(program: str) -> None:
    if not (TRACING / "trace").exists():
        subprocess.run(["mount", "-t", "tracefs", "none", TRACING], check=True)
    for name, value in (("events/enable", "0"), ("trace_clock", "mono_raw"), ("trace", ""),
                        ("buffer_size_kb", "32768"), ("tracing_on", "1"),
                        ("uprobe_events", sys.stdin.read().replace("PROGRAM", program)),
                        ("events/tidemark/enable", "1")):
        (TRACING / name).write_text(value)


def stop() -> None:
    """For each step and object, prints the calls whose first number rose."""
    (TRACING / "tracing_on").write_text("0")
    steps: dict[str, dict[str, list[list[float]]]] = defaultdict(lambda: defaultdict(list))
    open_since: dict[str, deque[float]] = defaultdict(deque)
    for line in (TRACING / "trace").open():
        if not (call := re.search(r" (\d+\.\d+): (\w+): \S+ (.*)", line)) or "fault" in line:
            continue
        at, name = float(call[1]), call[2]
        this, *numbers = re.findall(r"=(\d+)", call[3])
        if name in ("frame", "launch"):
            open_since[this].append(at)
        elif name in ("ack", "land"):
            if open_since[this]:
                steps[name][this].append([at, round(at - open_since[this].popleft(), 6)])
            if name == "ack":  # One may answer several frames.
                open_since[this].clear()
        elif not steps[name][this] or int(numbers[0]) > steps[name][this][-1][1]:
            steps[name][this].append([at, *map(int, numbers)])
    print(json.dumps(steps))


{"find": lambda: find(sys.argv[2]), "start": lambda: start(sys.argv[2]), "stop": stop}[
    sys.argv[1]]()
