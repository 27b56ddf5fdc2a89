"""Adopted devices and files that swap names, are renumbered or are moved."""

import pytest

from harness import run, wait_until

SIZE = 4 << 20
VOLUMES = ["old.log", "old.data"]


@pytest.fixture(params=["file", "device"])
def attach(request):
    """Gives the path at which to adopt a file: its own, or that of a new loop device."""
    devices = []

    def as_device(file):
        devices.append(run("losetup", "--find", "--show", file).stdout.strip())
        return devices[-1]
    yield as_device if request.param == "device" else str
    for device in devices:
        run("losetup", "--detach", device)


def test_a_volume_is_served_only_from_what_it_adopted(attach, group):
    def link(volume):
        return group.scratch / f"{volume}.link"

    def point(volume, file):
        link(volume).unlink(missing_ok=True)
        link(volume).symlink_to(attach(file))

    def restart_with(*files):
        group.kill("east-0")
        for volume, file in zip(VOLUMES, files):
            point(volume, file)
        group.start_etcd("east-0")
        group.start_node("east-0")

    def assert_refused(text):
        wait_until(lambda: any(text in problem for problem in group.status("east")["problems"]),
                   text)
        assert not group.status("east")["serving"]

    def assert_served():
        wait_until(lambda: group.status("east")["serving"], "the east to serve")
        for volume in VOLUMES:
            assert group.connect("east", volume).pread(len(volume), 0) == volume.encode()

    log, data, other = (group.scratch / f"{name}.raw" for name in ("log", "data", "other"))
    options = []
    for volume, file in zip(VOLUMES, (log, data)):
        file.write_bytes(volume.encode().ljust(SIZE, b"\0"))
        point(volume, file)
        options += ["--adopt", volume, SIZE, group.hosts["east"][0], link(volume)]
    group.init(*options)
    # Or a slow restart has the shard handed over, and its sound copy then rightly serves.
    group.add_setting("failover", 'move_after = "never"')
    group.start()

    restart_with(data, log)
    assert_refused("but that holds volume")
    restart_with(log, data)  # As devices, they have new numbers.
    assert_served()

    other.write_bytes(b"old.log, and more".ljust(SIZE, b"\0"))
    restart_with(other, data)
    mark = group.scratch / "data/east-0/shards/shard-0/trust-volume-old.log"
    assert_refused(str(mark))
    mark.touch()
    restart_with(other, data)
    assert_served()
    assert not mark.exists()
