# E2: a seeded standby shows new mail to every local user.
# Takes about 15 s.
"""A standby node is seeded as docs/backlog.md says, under the usual umask of 022. Mail that is
replicated afterwards must not be readable by another local user (docs/security.md, "Files").
The node may close the folder, or refuse it. With `--control` nothing is seeded.
"""
import os
import subprocess
import time
from pathlib import Path

from rig import BIN, BLOCK, FAULT, MIB, Lab, finish, give_up, run


def readable_by_others(folder: Path, text: str) -> list[str]:
    found = subprocess.run(["grep", "-rlaF", "-D", "skip", text, str(folder)], user=65534,
                           group=65534, extra_groups=[], capture_output=True, text=True, cwd="/")
    return found.stdout.splitlines()


os.umask(0o022)
with Lab() as lab:
    lab.scratch.chmod(0o755)  # As /srv is, or a disk that is mounted on /var/lib/tidemark.
    (lab.disk("west-0").parent / "open").write_text("anybody")
    if not readable_by_others(lab.disk("west-0").parent / "open", "anybody"):
        give_up("TMPDIR is closed to other users")
    lab.lab("wipe", "west-0")
    if FAULT:
        volumes = lab.disk("west-0") / "shards/mbx000/volumes"
        run("rm", "-rf", lab.disk("west-0"))
        run("mkdir", "-p", volumes)
        run("truncate", "--size", 256 * MIB, lab.scratch / "seed")
        run("cp", lab.scratch / "seed", volumes / "db000.data")
    run(BIN / "tidemark-lab", "start", "--dir", lab.dir, "west-0", check=not FAULT)
    mail = os.urandom(BLOCK // 2).hex()
    lab.open("east", "db000.data").save(mail.encode())
    lab.settle()
    time.sleep(3)
    open_files = readable_by_others(lab.disk("west-0"), mail[:64])
    doctor = run(BIN / "tidemark", "doctor", "--config", lab.config, "--name", "west-0",
                 check=False)
    print(f"doctor exits with {doctor.returncode}")
finish(not open_files, f"{len(open_files)} files of a data folder show new mail to any local user")
