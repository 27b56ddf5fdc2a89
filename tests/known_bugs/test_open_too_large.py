"""Open bugs of volumes that are too large for the standby."""

import tempfile

from expected import promise, shows
from harness import Lab, wait_until
from steps import edit


@shows("K50: a shard does not ship while no standby copy can follow a volume's growth.")
def test_a_growth_that_no_standby_can_follow_stalls_no_other_volume(lab: Lab) -> None:
    lab.up(hosts=1, volume_size="32MiB", disks="ext4", disk_size="1GiB", no_start=True)
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        with lab.config.open("a") as config:
            config.write('\n[[shards.mbx000.volumes]]\nname = "large"\nsize = "17MiB"\n'
                         f'paths = {{ east-0 = "{file.name}" }}\n')
        lab.start("all")
        lab.wait_until_replicated()
        lab.stop("west-0", "west-1")
        edit(lab, '"17MiB"', '"16TiB"')
        lab.tidemark("reload", site="east", check=False)
        wait_until(lambda: lab.connect("east", "large").get_size() == 16 << 40, "the growth")
        lab.start("west-0", "west-1")
        with promise():
            lab.wait_until_replicated(timeout=20)
