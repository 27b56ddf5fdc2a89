"""Open bugs of a client's connection."""

from contextlib import closing
from pathlib import Path
from tempfile import mkdtemp

from expected import may_show, promise
from guest import Guest
from harness import BIN, Lab
from harness.programs import words
from mail_host import map_from_outside
from steps import MIB, edit, small_lab


@may_show("K44: a connection that ends within the freeze of a growth gives errors, not a pause.")
def test_a_device_waits_through_a_crash_as_it_grows(lab: Lab) -> None:
    small_lab(lab, hosts=1, standby_nodes=1, disks="ext4", disk_size="512MiB", no_start=True)
    with closing(Guest(Path(mkdtemp(prefix="tidemark-")), "6.12")) as guest:
        map_from_outside(lab, guest)
        guest.boot()
        guest.wait_for("systemctl is-active tidemark-database@db000.target")
        lab.slow("east-0", disk="100ms")
        guest.run("""for writer in {1..8}; do
          dd if=/dev/urandom of=/dev/tidemark/db000.data bs=4K oflag=direct &>/dev/null & done""")
        edit(lab, r'(name = "db000.data"\nsize = )"16MiB"', r'\1"32MiB"')
        lab.spawn("reload", *words(BIN / "tidemark", "reload", config=lab.config, site="east"))
        size = "/sys/block/$(basename $(readlink /dev/tidemark/db000.data))/size"
        guest.run(f"""mapper=$(systemctl show -P MainPID map-east-0)
            proxy=$(systemctl show -P MainPID east-0)
            size={size}
            until read -d '' place </proc/$mapper/wchan; read sectors <$size
              [[ $place = *freeze* || $sectors = {32 * MIB // 512} ]]; do :; done
            kill -KILL $proxy""")
        lab.slow("east-0")
        guest.wait_for(f"[[ $(<{size}) = {32 * MIB // 512} ]]")
        guest.wait_for("dd if=/dev/tidemark/db000.data of=/dev/null iflag=direct count=1")
        with promise():
            assert "I/O error" not in guest.run("dmesg")
