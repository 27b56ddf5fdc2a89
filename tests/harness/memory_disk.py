"""A file system in memory, so that no lab waits for the syncs of another."""

import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Iterator

from .programs import run

SIZE = 64 << 30  # Only what is written takes memory.


@contextmanager
def memory_disk() -> Iterator[Path]:
    """An empty ext4. It is no tmpfs, which has neither direct I/O nor extents that are reserved."""
    folder = Path(tempfile.mkdtemp(prefix=""))
    with ExitStack() as undo:
        # Removing the folder also ends the mounts' copies in the namespaces of other tests.
        undo.callback(folder.rmdir)
        run("mount", "-t", "tmpfs", "-o", f"size={SIZE}", "memory", folder)
        undo.callback(run, "umount", "--lazy", folder)
        with open(image := folder / "image", "wb") as blank:
            blank.truncate(SIZE)
        run("mkfs.ext4", "-q", "-m0", "-b4096", "-E", "lazy_itable_init,lazy_journal_init", image)
        run("mount", "-o", "loop,noinit_itable", image, folder)
        undo.callback(run, "umount", "--lazy", folder)
        folder.chmod(0o1777)
        yield folder
