"""A server that uses volumes: mount and process namespaces with an empty /srv of their own.

Leaving the `with` block is a crash. Every process dies, and mounts and loop devices go with them.
"""

import os
import signal
import subprocess
from pathlib import Path
from typing import Protocol

from harness import run, wait_until
from harness.programs import Finished

BOOT = "mount -t tmpfs -o mode=755 srv /srv && echo up && { sleep infinity & wait; }"


class Spawner(Protocol):
    def spawn(self, name: str, *arguments: object) -> subprocess.Popen[bytes]: ...


class Machine:
    def __init__(self, lab: Spawner) -> None:
        self._lab = lab
        self._unshare = subprocess.Popen(
            ["unshare", "--mount-proc", "--pid", "--ipc", "--kill-child", "bash", "-c", BOOT],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert self._unshare.stdout
        assert (said := self._unshare.stdout.readline()) == "up\n", said
        pid = self._unshare.pid
        self._init = int(Path(f"/proc/{pid}/task/{pid}/children").read_text())
        self._enter = ["nsenter", f"--target={self._init}", "--mount", "--pid", "--ipc"]

    def __enter__(self) -> "Machine":
        return self

    def __exit__(self, *_: object) -> None:
        os.kill(self._init, signal.SIGKILL)
        self._unshare.communicate()

    def run(self, *arguments: object, check: bool = True) -> Finished:
        return run(*self._enter, *arguments, check=check)

    def spawn(self, log: str, *arguments: object) -> subprocess.Popen[bytes]:
        return self._lab.spawn(log, *self._enter, *arguments)

    def path(self, inside: str) -> Path:
        """How the test reaches one of the machine's files or sockets."""
        return Path(f"/proc/{self._init}/root{inside}")

    def attach(self, uri: str, name: str) -> str:
        """Shows an export as a file, and gives that file's path."""
        self.run("mkdir", f"/srv/{name}.fuse")
        self.spawn("nbdfuse", "nbdfuse", "-P", f"/srv/{name}.pid", f"/srv/{name}.fuse/nbd", uri)
        wait_until(self.path(f"/srv/{name}.pid").exists, f"nbdfuse to attach {uri}")
        return f"/srv/{name}.fuse/nbd"

    def mount(self, source: str | Path, name: str, fresh: bool = False) -> None:
        """Mounts an export, or an image file, at /srv/NAME. `fresh` makes the file system."""
        file = source if isinstance(source, Path) else self.attach(source, name)
        loop = self.run("losetup", "--find", "--show", file).stdout.strip()
        try:
            if fresh:
                self.run("mkfs.ext4", "-q", "-b", 4096, loop)
            self.run("mount", "--mkdir", loop, f"/srv/{name}")
        finally:
            self.run("losetup", "--detach", loop)  # Takes effect once it is unmounted.
