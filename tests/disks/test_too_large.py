"""A volume that the standby's file systems cannot hold."""

import tempfile

from harness import Lab, wait_until


def test_a_volume_that_no_standby_can_hold_stalls_no_other(lab: Lab) -> None:
    lab.up(hosts=1, volume_size="32MiB", disks="ext4", disk_size="1GiB", no_start=True)
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        with lab.config.open("a") as config:
            config.write('\n[[shards.mbx000.volumes]]\nname = "large"\nsize = "16TiB"\n'
                         f'paths = {{ east-0 = "{file.name}" }}\n')
        lab.start("all")
        lab.wait_for_status("east", serving=True)
        lab.wait_until_replicated(timeout=20)


def test_a_shard_is_restored_without_its_too_large_volume(lab: Lab) -> None:
    lab.up(hosts=1, volume_size="32MiB", disks="ext4", disk_size="1GiB", no_start=True)
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        with lab.config.open("a") as config:
            config.write('\n[[shards.mbx000.volumes]]\nname = "large"\nsize = "16TiB"\n'
                         f'paths = {{ east-0 = "{file.name}" }}\n')
        lab.start("all")
        lab.wait_until_replicated()
        lab.command("wipe", "east-0")
        lab.start("east-0")
        wait_until(lambda: "its disk is old or empty" in lab.log("east-0"), "the loss to be seen")
        done = lab.tidemark("restore", site="east", yes=True, check=False)
        assert "no such range" not in done.stdout + done.stderr
        assert done.returncode == 0, done
