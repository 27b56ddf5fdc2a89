"""An nbdkit plugin. It serves the volumes `log` and `data`, and copies each change to a trace,
laid out as lab/bench/trace.h says. A write to the export `begin` starts the measured part, and
one to `end` closes the trace."""

import os
import struct
import subprocess
import tempfile

API_VERSION = 2
VOLUMES = ["log", "data"]
VOLUME_BYTES = 8 << 30
WRITE, ZERO, MARK = range(3)

files = {volume: tempfile.TemporaryFile(dir="/srv") for volume in VOLUMES}
packers: list["subprocess.Popen[bytes]"] = []  # One, once nbdkit has forked.
settings: dict[str, str] = {}
config = settings.__setitem__


def note(kind: int, volume: int, offset: int, length: int, data: bytes = b"") -> None:
    packer, = packers
    if packer.stdin and not packer.stdin.closed:
        packer.stdin.write(struct.pack("<BBxxIQ", kind, volume, length, offset) + data)


def after_fork() -> None:
    packers.append(subprocess.Popen(["zstd", "-1", "--long=30", "-qfo", settings["trace"]],
                                    stdin=subprocess.PIPE))
    for file in files.values():
        file.truncate(VOLUME_BYTES)


def open(readonly: bool) -> str:
    import nbdkit  # type: ignore[import]
    return nbdkit.export_name()


def get_size(volume: str) -> int:
    return VOLUME_BYTES


def pread(volume: str, buffer: memoryview, offset: int, flags: int) -> None:
    os.preadv(files[volume].fileno(), [buffer], offset)


def pwrite(volume: str, data: memoryview, offset: int, flags: int) -> None:
    if volume == "begin":
        note(MARK, 0, 0, 0)
    elif volume == "end":
        packers[0].communicate()
        assert packers[0].returncode == 0
    else:
        os.pwrite(files[volume].fileno(), data, offset)
        note(WRITE, VOLUMES.index(volume), offset, len(data), bytes(data))


def zero(volume: str, count: int, offset: int, flags: int) -> None:
    os.pwrite(files[volume].fileno(), bytes(count), offset)
    note(ZERO, VOLUMES.index(volume), offset, count)


def flush(volume: str, flags: int) -> None:
    pass
