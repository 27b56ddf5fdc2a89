"""A host with Debian's kernel and systemd, in qemu, for what this machine's kernel may lack.

Its root is this machine's, under a layer in memory, with the built program and the packaged units
installed. Nothing that it does reaches this machine's files. Needs no KVM.
"""

import shutil
import socket
import subprocess
from pathlib import Path

from harness import BIN, run, wait_until

ROOT = Path(__file__).resolve().parents[1]
KERNEL = ROOT / "build" / "debian-kernel"
# Debian 12's kernels, and what each adds to the name of its package and of its folder.
KERNELS = {"6.1": "", "6.12": "-6.12"}
END = "-- exited with "

# Only the units of a test run: none that this machine has enabled.
BOOT = """
mkdir -p /memory /root
mount -t tmpfs -o mode=755 memory /memory
mkdir /memory/upper /memory/work
mount -t overlay -o lowerdir=/host,upperdir=/memory/upper,workdir=/memory/work root /root
cd /root
rm -rf .dockerenv etc/fstab etc/systemd/system usr/lib/systemd/system-generators \\
  usr/lib/systemd/system/*.target.wants
mkdir -p var/lib/tidemark
mount -t tmpfs data var/lib/tidemark
cp -R /host{files}/. .
echo tidemark:x:777:777::/:/bin/false >>etc/passwd
echo tidemark:x:777: >>etc/group
mkdir -p etc/tidemark
chown -R 777:777 etc/tidemark var/lib/tidemark
chmod -R go-rwx etc/tidemark
exec switch_root /root /lib/systemd/systemd --log-target=console --log-level=info --show-status=no
"""
SHELL = """
[Service]
ExecStart=/bin/bash -c 'exec <>/dev/ttyS1 >&0; stty raw -echo; echo up; cat | bash'
"""


class Guest:
    def __init__(self, folder: Path, linux: str = "6.1") -> None:
        self.linux = linux
        self.files = folder / "files"  # Laid over the guest's root when it boots.
        self._folder = folder
        self._qemu: subprocess.Popen[bytes] | None = None
        units = self.files / "usr/lib/systemd/system"
        shutil.copytree(ROOT / "packaging" / "systemd", units)
        run("install", "-D", "--strip", "-t", self.files / "usr/bin", BIN / "tidemark")
        self.add_unit("service.d/console.conf", "[Service]\nStandardOutput=append:/dev/ttyS0\n")
        self.add_unit("shell.service", SHELL, is_enabled=True)

    def add_file(self, path: str, text: str) -> None:
        file = self.files / path.lstrip("/")
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text)

    def add_unit(self, name: str, text: str, is_enabled: bool = False) -> None:
        self.add_file(f"/etc/systemd/system/{name}", text)
        if is_enabled:
            self.enable(name)

    def enable(self, unit: str, wanted_by: str = "multi-user.target") -> None:
        self.add_unit(f"{wanted_by}.d/{unit}.conf", f"[Unit]\nWants={unit}\n")

    def boot(self, listens_at: tuple[str, int] | None = None) -> None:
        """`listens_at`: a loopback address, whose port leads to the same one of the guest."""
        forward = ",hostfwd=tcp:{0}:{1}-:{1}".format(*listens_at) if listens_at else ""
        kernel = KERNEL.with_name(KERNEL.name + KERNELS[self.linux])
        run(ROOT / "tools" / "debian-kernel", kernel, f"linux-image{KERNELS[self.linux]}-amd64")
        script = self._folder / "boot.sh"
        script.write_text(BOOT.format(files=self.files))
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(str(self._folder / "shell"))
            listener.listen()
            self._qemu = subprocess.Popen(
                # With a thread for each processor, one can run code that the other has patched
                # since, and the kernel panics on a stale int3.
                ["qemu-system-x86_64", "-accel", "tcg,thread=single", "-smp", "2", "-m", "2G",
                 "-no-reboot", "-display", "none", "-serial", f"file:{self._folder}/console",
                 "-serial", f"unix:{self._folder}/shell",
                 "-nic", "user,model=virtio-net-pci,ipv6=off" + forward,
                 "-kernel", kernel / "vmlinuz", "-initrd", kernel / "initrd", "-append",
                 f"console=ttyS0 loglevel=1 panic=-1 mitigations=off script={script}", "-virtfs",
                 "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap"],
                stdin=subprocess.DEVNULL)
            self._shell = listener.accept()[0].makefile("rw")
        assert self._shell.readline() == "up\n"

    def attempt(self, script: str) -> tuple[int, str]:
        """Runs it in bash, to its first failure. Gives its exit code and all that it printed."""
        self._shell.write(f"(set -e\n{script}\n) </dev/null 2>&1; printf '\\n{END}%d\\n' $?\n")
        self._shell.flush()
        said = ""
        while not (line := self._shell.readline()).startswith(END):
            assert line, f"the guest ended during {script}\n{said}"
            said += line
        return int(line.removeprefix(END)), said.strip()

    def run(self, script: str) -> str:
        code, said = self.attempt(script)
        assert code == 0, f"{script} exited with {code}\n{said}"
        return said

    def wait_for(self, condition: str) -> None:
        wait_until(lambda: self.attempt(condition)[0] == 0, condition, timeout=240)

    def power_off(self) -> None:
        assert self._qemu
        self._shell.write("systemctl start --no-block poweroff.target\n")
        self._shell.flush()
        self._qemu.wait()

    def console(self) -> str:
        """What systemd and the services have said."""
        return (self._folder / "console").read_text(errors="replace")

    def close(self) -> None:
        if self._qemu:
            self._qemu.kill()
            self._qemu.wait()
            print("==> the guest's console", self.console(), sep="\n")
        shutil.rmtree(self._folder)
