"""File systems of a test's own, on loop devices."""

from contextlib import ExitStack
from pathlib import Path

from harness import run


def mount_disk(mounts: ExitStack, folder: Path, file_system: str, size: int) -> None:
    image = folder.with_name(folder.name + ".image")
    folder.mkdir(parents=True)
    with open(image, "wb") as blank:
        blank.truncate(size)
    run(f"mkfs.{file_system}", "-q", *["-m0", "-b4096"] * (file_system == "ext4"), image)
    run("mount", "-o", "loop", image, folder)
    mounts.callback(run, "umount", "--lazy", folder)
