"""A shard whose store is slow to open holds up no other shard of its node."""

import fcntl
import os
import signal

from harness import BIN, wait_until
from steps import await_volume


def test_a_shard_that_hangs_in_opening_leaves_the_others_serving(lab):
    lab.up(hosts=1, volume_size="32MiB")
    serving = lab.connect("east", "db000.log")
    shards = lab.volume_file("east-0", "mbx000", "db000.log").parents[2]
    volume = shards / "new" / "volumes" / "new.log"
    volume.parent.mkdir(parents=True)
    volume.touch()

    # Whoever opens a leased file for writing waits until the lease is given up.
    former_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    lease = os.open(volume, os.O_RDONLY)
    try:
        fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        with lab.config.open("a") as file:
            file.write('\n[shards.new]\nhome = { east = "east-0", west = "west-0" }\n'
                       'volumes = [{ name = "new.log", size = "8 MiB" }]\n')
        reload = lab.spawn("reload", BIN / "tidemark", "reload", "--config", lab.config,
                           "--site", "east", "--yes")
        wait_until(lambda: fcntl.fcntl(lease, fcntl.F_GETLEASE) == fcntl.F_UNLCK,
                   "the node to wait for the file")
        serving.pwrite(b"mail" * 128, 0)
        assert volume.stat().st_size == 0, "the write waited for the opening"
    finally:
        os.close(lease)
        signal.signal(signal.SIGIO, former_handler)

    assert reload.wait() == 0, lab.log("reload")
    await_volume(lab, "east", "new.log")
