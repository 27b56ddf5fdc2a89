# H5: a promoted site's writes wait for a history that it has deleted.
# Takes about 70 s.
"""A disaster follows a large trim, whose old content the standby is saving from a slow disk.

A plain promotion throws the history away, so it has no need of that work. The promoted site must
take writes, as it does with no history. Needs nbdkit and nbdfuse.
"""
import os
import subprocess
import time
from pathlib import Path

from rig import BIN, FAULT, MIB, Lab, finish, give_up, run, until

SIZE, MAIL = 256 * MIB, os.urandom(MIB)
disks: list[tuple[Path, subprocess.Popen[bytes]]] = []
devices: list[str] = []


def make_disk(lab: Lab, node: str) -> Path:
    folder = lab.scratch / f"{node}.disk"
    folder.mkdir()
    (lab.scratch / "rate").write_text("100G\n")
    disks.append((folder, subprocess.Popen(
        ["nbdfuse", str(folder / "raw"), "--command", "nbdkit", "-s",
         "--exit-with-parent", "--filter=rate", "memory", str(SIZE), "rate=100G",
         f"rate-file={lab.scratch / 'rate'}"], stderr=subprocess.DEVNULL)))
    if not until((folder / "raw").exists, 10):
        give_up("nbdfuse failed")
    devices.append(run("losetup", "--find", "--show", folder / "raw").stdout.strip())
    folder.with_suffix(".device").symlink_to(devices[-1])
    return folder.with_suffix(".device")


def play(lab: Lab) -> float:
    paths = ", ".join(f'{node} = "{make_disk(lab, node)}"' for node in ("west-0", "west-1"))
    with lab.config.open("a") as config:
        config.write(f'\n[[shards.mbx000.volumes]]\nname = "mail"\nsize = {SIZE}\n'
                     f"paths = {{ {paths} }}\n")
    lab.tidemark("reload", "east", "--yes")
    mail = lab.open("east", "mail")
    mail.save(MAIL * (SIZE // MIB))
    lab.settle()
    if FAULT:
        with lab.config.open("a") as config:
            config.write('\n[history]\nwindow = "10min"\ninterval = "2s"\n')
        lab.tidemark("reload", "east", "--yes")
    time.sleep(6)
    for path in devices + [f"{folder}/raw" for folder, _ in disks]:
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    (lab.scratch / "rate").write_text("24M\n")  # Bits a second.

    if not mail.answered(lambda: mail.handle.aio_trim(SIZE, 0), 10):
        give_up("the trim failed")
    lab.settle()
    began = time.monotonic()
    print("promote succeeds:", lab.fail_over(), f"after {time.monotonic() - began:.1f} s")
    other = lab.try_open("west", "db000.log", 45)
    longest = time.monotonic() - began
    for step in range(300 if other else 0):
        sent = time.monotonic()
        is_answered = other and other.write(MAIL, step % 16 * MIB, within=30)
        longest = max(longest, time.monotonic() - sent)
        if not is_answered:
            print(f"no answer after {step} MiB")
            break
    return longest


with Lab() as lab:
    try:
        wait = play(lab)
    finally:
        run(BIN / "tidemark-lab", "kill", "--dir", lab.dir, "west", check=False)
        for device in devices:
            run("losetup", "--detach", device, check=False)
        for folder, server in disks:
            run("umount", "--lazy", folder, check=False)
            server.terminate()
            server.wait()
finish(wait < 15, f"the longest wait for another volume of the shard was {wait:.1f} s")
